package viewstamp

import (
	"container/list"
	"sync"
	"time"
)

// One timer is not enough, because another that expires in the same time slice can take its place in the scheduler.
const (
	releaseTimerCount    = 16
	releaseTimerInterval = schedulerTimeSlice
)

// releaseStarter calls OnReleased for the shards of one validity period at its end, ahead of the runnable goroutines.
//
// A new goroutine normally waits for a time slice of each of those. Only the one that a processor has last started or
// woken runs next. See journal/bugs/go-release-waits-for-scheduler.md.
type releaseStarter struct {
	mutex   sync.Mutex
	holders list.List
	timers  []*time.Timer
}

// addHolder returns the function that removes h.
func (s *releaseStarter) addHolder(h *shardHolder) func() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	element := s.holders.PushBack(h)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.holders.Remove(element)
	}
}

// scheduleStart replaces the earlier schedule. The releases start after delay, unless period is still valid.
func (s *releaseStarter) scheduleStart(period *validityPeriod, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range releaseTimerCount {
		timerDelay := delay + time.Duration(index)*releaseTimerInterval
		if index < len(s.timers) {
			s.timers[index].Reset(timerDelay)
			continue
		}
		s.timers = append(s.timers, time.AfterFunc(timerDelay, func() {
			if !period.isValid() && s.repeatTimerIfNeeded(index) {
				s.startReleases()
			}
		}))
	}
}

// repeatTimerIfNeeded returns false if every release has started.
func (s *releaseStarter) repeatTimerIfNeeded(index int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holders.Len() > 0 {
		s.timers[index].Reset(releaseTimerCount * releaseTimerInterval)
	}
	return s.holders.Len() > 0
}

func (s *releaseStarter) startReleases() {
	for h := s.takeHolder(); h != nil; h = s.takeHolder() {
		// This goroutine continues with the other shards as soon as the callback blocks or is preempted.
		go s.startReleases()
		h.callOnReleased()
	}
}

func (s *releaseStarter) takeHolder() *shardHolder {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holders.Len() == 0 {
		return nil
	}
	return s.holders.Remove(s.holders.Front()).(*shardHolder)
}

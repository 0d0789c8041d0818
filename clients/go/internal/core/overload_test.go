package core

import (
	"testing"
	"time"
)

func TestRefusalsOfOneWindowCauseOnePause(t *testing.T) {
	control, sendTime := overloadControl{window: maxWindow}, time.Hour
	now := sendTime + time.Millisecond
	control.recordRefusal(now, sendTime, time.Second, 100)
	control.recordRefusal(now, sendTime, time.Minute, 99)
	endTime := now + time.Second
	if control.allowsAttempt(endTime, 0) || !control.allowsAttempt(endTime+firstOverloadBackoff, 49) || control.allowsAttempt(endTime+time.Hour, 50) {
		t.Errorf("control=%+v, expected a pause of 1 s and a window of 50", control)
	}
}

func TestSingleResultsDoNotResetTheBackoff(t *testing.T) {
	control, now := overloadControl{window: maxWindow}, time.Hour
	for range 20 {
		now = max(now, control.pausedUntil) + time.Millisecond
		control.recordResult(now)
		control.recordRefusal(now, now, 0, 1)
	}
	if pause := control.pausedUntil - now; pause < 125*time.Millisecond {
		t.Errorf("pause=%v while every second attempt is refused, expected at least 125ms", pause)
	}
}

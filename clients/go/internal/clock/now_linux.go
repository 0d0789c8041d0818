package clock

import (
	"syscall"
	"time"
	"unsafe"
)

const clockBoottime = 7

// Now returns the time since an arbitrary origin.
func Now() time.Duration {
	var now syscall.Timespec
	_, _, errno := syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clockBoottime, uintptr(unsafe.Pointer(&now)), 0)
	if errno != 0 {
		panic("viewstamp: clock_gettime(CLOCK_BOOTTIME) has failed: " + errno.Error())
	}
	return time.Duration(now.Nano())
}

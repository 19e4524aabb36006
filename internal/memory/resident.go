package memory

import (
	"fmt"
	"os"
)

// resident returns the process's memory that no file backs. Only Linux tells.
func resident() (bytes int64, ok bool) {
	text, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return 0, false
	}
	var size, pages, filePages int64
	_, err = fmt.Sscan(string(text), &size, &pages, &filePages)
	return (pages - filePages) * int64(os.Getpagesize()), err == nil
}

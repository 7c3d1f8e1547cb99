package versions

import "os"

// getOwnExecutable returns a path that names the running program also after an upgrade has replaced its file.
func getOwnExecutable() (string, error) { return "/proc/self/exe", nil }

// volunteerForOOMKill makes the kernel end this process first when the machine or the cgroup lacks memory.
func volunteerForOOMKill() {
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0) // Otherwise the kernel selects the largest process.
}

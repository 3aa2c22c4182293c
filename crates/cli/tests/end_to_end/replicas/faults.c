/* Faults of one process's machine, for LD_PRELOAD.
 *
 * DATE_OFF_BY   Seconds to add to the date. Monotonic clocks are left alone.
 * TIMERS_STOP   If set, the monotonic clock stands still, at a time that the kernel's will not reach.
 * FAIL_READS    Reads of files whose path contains this fail with errno FAIL_WITH, for as long as
 *               the file FAIL_WHILE exists.
 * FAIL_ONCE     If set, the first such failure removes that file.
 * NO_LINKS_IN   No hard link can be made at a path that contains this.
 *
 * A process that executes another program always meets a closed socket just before.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    const char *off_by = getenv("DATE_OFF_BY");
    if (!result && off_by && clock == CLOCK_REALTIME) now->tv_sec += atoll(off_by);
    if (clock == CLOCK_MONOTONIC && getenv("TIMERS_STOP")) *now = (struct timespec){1 << 30, 0};
    return result;
}

static int fails(int file) {
    char link[40], path[4096] = "";
    if (!getenv("FAIL_READS")) return 0;
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, getenv("FAIL_READS"))) return 0;
    if (getenv("FAIL_ONCE") ? unlink(getenv("FAIL_WHILE")) : access(getenv("FAIL_WHILE"), F_OK)) return 0;
    errno = atoi(getenv("FAIL_WITH"));
    return 1;
}

ssize_t read(int file, void *to, size_t length) {
    return fails(file) ? -1 : syscall(SYS_read, file, to, length);
}

ssize_t pread64(int file, void *to, size_t length, off64_t at) {
    return fails(file) ? -1 : syscall(SYS_pread64, file, to, length, at);
}

int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
    if (getenv("NO_LINKS_IN") && strstr(to, getenv("NO_LINKS_IN"))) return errno = EPERM, -1;
    return syscall(SYS_linkat, from_folder, from, to_folder, to, flags);
}

int execv(const char *program, char *const args[]) {
    raise(SIGPIPE);
    return execve(program, args, environ);
}

int execvp(const char *program, char *const args[]) {
    raise(SIGPIPE);
    return execvpe(program, args, environ);
}

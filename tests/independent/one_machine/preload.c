/* Gives a process a date and a boot of its own, through LD_PRELOAD.
 *
 * DATE_FILE  Holds the seconds to add to the date, as an int64. They may change at any time.
 * BOOT_FILE  Is read in place of the kernel's boot id.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

static volatile int64_t *off_by;
static int (*real_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void start(void) {
    off_by = mmap(NULL, 8, PROT_READ, MAP_SHARED, open(getenv("DATE_FILE"), O_RDONLY), 0);
    if (off_by == MAP_FAILED) abort();
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!real_clock) real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real_clock(clock, now);
    if (!result && off_by && clock == CLOCK_REALTIME) now->tv_sec += *off_by;
    return result;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    if (!strcmp(path, "/proc/sys/kernel/random/boot_id")) path = getenv("BOOT_FILE");
    return openat(AT_FDCWD, path, flags, mode);
}

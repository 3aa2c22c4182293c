// Raises the signal CUT_SIGNAL once a program has made its CUT_STEP-th change below the folder CUT_UNDER.
// Every such change ends with a sync of the folder that holds the file.
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    static int steps;
    const char *under = getenv("CUT_UNDER");
    char link[64], path[4096] = "";
    struct stat about;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strncmp(path, under, strlen(under)) == 0 &&
        fstat(file, &about) == 0 && S_ISDIR(about.st_mode) && ++steps == atoi(getenv("CUT_STEP")))
        raise(atoi(getenv("CUT_SIGNAL")));
    return syscall(SYS_fsync, file);
}

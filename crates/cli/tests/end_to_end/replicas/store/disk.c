// Spoils a program's reading of the paths that contain FAULT_IN, for as long as the file FAULT_WHILE exists.
// FAULT is `hang`, `garble`, `sector` (the second of the file that FAULT_WHILE is a link to) or an error's number.
// `listing` fails the first listing with EIO, and removes FAULT_WHILE.
// If FAULT_ONLY_AT is set, only the call with that number is spoilt.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int is(const char *fault) { return strcmp(getenv("FAULT"), fault) == 0; }
static int lasts(void) { return access(getenv("FAULT_WHILE"), F_OK) == 0; }

static int hits(const char *path) {
    static atomic_int calls;
    const char *only = getenv("FAULT_ONLY_AT");
    return path && strstr(path, getenv("FAULT_IN")) && lasts() && (!only || ++calls == atoi(only));
}

static int hits_file(int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && hits(path);
}

static int is_linked(int file) {
    struct stat own, link;
    return !fstat(file, &own) && !stat(getenv("FAULT_WHILE"), &link) && own.st_ino == link.st_ino;
}

static int fails(int is_hit) {
    while (is_hit && is("hang") && lasts()) usleep(20000);
    return is_hit && (errno = atoi(getenv("FAULT")));
}

static ssize_t read_at(int file, char *to, size_t length, off64_t at, int moves) {
    int is_hit = hits_file(file);
    if (is_hit && is("sector") && is_linked(file) && at < 1024 && at + length > 512) return errno = EIO, -1;
    if (fails(is_hit)) return -1;
    ssize_t got = moves ? REAL(read)(file, to, length) : REAL(pread64)(file, to, length, at);
    if (is_hit && is("garble") && got > 0) to[got / 2] ^= 1;
    return got;
}

ssize_t read(int file, void *to, size_t length) { return read_at(file, to, length, lseek64(file, 0, SEEK_CUR), 1); }
ssize_t pread64(int file, void *to, size_t length, off64_t at) { return read_at(file, to, length, at, 0); }

DIR *opendir(const char *path) {
    if (is("listing") && hits(path) && !unlink(getenv("FAULT_WHILE"))) return errno = EIO, NULL;
    return fails(hits(path)) ? NULL : REAL(opendir)(path);
}

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *to) {
    return fails(hits(path)) ? -1 : REAL(statx)(folder, path, flags, mask, to);
}

int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    mode_t mode = va_arg(more, mode_t);
    va_end(more);
    return (flags & O_ACCMODE) == O_RDONLY && fails(hits(path)) ? -1 : REAL(open64)(path, flags, mode);
}

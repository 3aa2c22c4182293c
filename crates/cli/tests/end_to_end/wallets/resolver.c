// Preloaded into one process, it gives every name the addresses in FIRST_ADDRESS and SECOND_ADDRESS.
// With neither, no look-up ever returns.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints,
                struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    while (!getenv("FIRST_ADDRESS")) pause();
    const char *second = getenv("SECOND_ADDRESS");
    int error = real(getenv("FIRST_ADDRESS"), port, hints, found);
    return error || !second ? error : real(second, port, hints, &(*found)->ai_next);
}

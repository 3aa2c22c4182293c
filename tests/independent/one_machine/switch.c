/* Carries packets between machines, each of which has a TUN device, as a table says.
 * It needs no netem, which small kernels lack.
 *
 * Usage: switch TABLE FD...   The machine with the Nth descriptor is 10.0.0.N, from 1.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { MOST = 32, LONGEST_QUEUE_US = 200000 };

/* links.py writes it. */
static volatile struct {
    struct { uint32_t delay_us, loss_percent; } paths[MOST][MOST];
    uint32_t megabits[MOST]; /* In each direction. 0 is no limit. */
} *table;

struct packet {
    struct packet *next;
    int64_t due;
    size_t size;
    char bytes[];
};

static int machines, devices[MOST];
static int64_t sending_until[MOST], receiving_until[MOST];
static pthread_mutex_t pacing = PTHREAD_MUTEX_INITIALIZER;

static int64_t now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

/* When a packet that comes at `at` has passed a limited link, or 0 if it is dropped. */
static int64_t pace(int64_t *busy_until, uint32_t megabits, int64_t at, size_t size) {
    if (!megabits || !at) return at;
    pthread_mutex_lock(&pacing);
    int64_t start = *busy_until > at ? *busy_until : at, passed = 0;
    if (start - at < LONGEST_QUEUE_US) passed = *busy_until = start + size * 8 / megabits;
    pthread_mutex_unlock(&pacing);
    return passed;
}

static void *carry(void *machine) {
    int from = (intptr_t)machine;
    unsigned seed = from;
    struct packet *first[MOST] = {0}, *last[MOST];
    unsigned char bytes[65536];
    for (;;) {
        int64_t now = now_us(), wait = 999999;
        for (int to = 0; to < machines; to++) {
            struct packet *packet;
            while ((packet = first[to]) && packet->due <= now) {
                (void)!write(devices[to], packet->bytes, packet->size);
                first[to] = packet->next;
                free(packet);
            }
            if (packet && packet->due - now < wait) wait = packet->due - now;
        }
        ssize_t size = read(devices[from], bytes, sizeof bytes);
        if (size < 0) {
            struct pollfd device = {devices[from], POLLIN, 0};
            ppoll(&device, 1, &(struct timespec){0, wait * 1000}, NULL);
            continue;
        }
        int to = size >= 20 && bytes[0] >> 4 == 4 ? bytes[19] - 1 : -1;
        if (to < 0 || to >= machines) continue;
        if (rand_r(&seed) % 100u < table->paths[from][to].loss_percent) continue;
        int64_t sent = pace(&sending_until[from], table->megabits[from], now_us(), size);
        int64_t passed = pace(&receiving_until[to], table->megabits[to], sent, size);
        if (!passed) continue;
        struct packet *packet = malloc(sizeof *packet + size);
        *packet = (struct packet){NULL, passed + table->paths[from][to].delay_us, size};
        memcpy(packet->bytes, bytes, size);
        *(first[to] ? &last[to]->next : &first[to]) = packet;
        last[to] = packet;
    }
    return NULL;
}

int main(int count, char **arguments) {
    table = mmap(NULL, sizeof *table, PROT_READ, MAP_SHARED, open(arguments[1], O_RDONLY), 0);
    machines = count - 2;
    if (table == MAP_FAILED || machines > MOST) return 1;
    for (int at = 0; at < machines; at++) devices[at] = atoi(arguments[at + 2]);
    pthread_t thread;
    for (intptr_t at = 0; at < machines; at++)
        if (pthread_create(&thread, NULL, carry, (void *)at)) return 1;
    return pause();
}

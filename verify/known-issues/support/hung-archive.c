/* Preloaded, it blocks calls on the archive, as a network file system does whose server is away. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Calls on the archive wait while the file named by AWAY exists. */
static void await(const char *path) {
    while (strstr(path, "/k/archive") && !syscall(SYS_faccessat, -100, getenv("AWAY"), F_OK)) usleep(50000);
}
#define REAL(name) ((long (*)()) dlsym(RTLD_NEXT, #name))
#define FIRST(name) long name##_(const char *p, long a, long b) __asm__(#name); \
    long name##_(const char *p, long a, long b) { await(p); return REAL(name)(p, a, b); }
FIRST(access) FIRST(stat) FIRST(stat64) FIRST(statvfs) FIRST(statvfs64) FIRST(opendir) FIRST(open) FIRST(open64) FIRST(mkdir)
long statx_(long d, const char *p, long a, long b, long c) __asm__("statx");
long statx_(long d, const char *p, long a, long b, long c) { await(p); return REAL(statx)(d, p, a, b, c); }

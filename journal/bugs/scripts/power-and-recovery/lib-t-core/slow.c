/* A slow disk: each sync takes 100 ms more while the file $SLOW exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
static int slow(const char *name, int fd) { if (!access(getenv("SLOW"), F_OK)) usleep(100000); return ((int (*)(int)) dlsym(RTLD_NEXT, name))(fd); }
int fsync(int fd) { return slow("fsync", fd); }
int fdatasync(int fd) { return slow("fdatasync", fd); }

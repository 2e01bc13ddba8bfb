// A library that holds records above a C stream, as CFITSIO and libxml2 do.
#include <stdio.h>

static char buffer[1 << 20];
static int size;

void add_record(FILE* stream, int step_index) {
  (void)stream;
  size += snprintf(buffer + size, sizeof(buffer) - size, "%d\n", step_index);
}

void flush_records(FILE* stream) {
  fwrite(buffer, 1, size, stream);
  size = 0;
}

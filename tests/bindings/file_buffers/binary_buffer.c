// A library that holds up to `capacity` binary records, and then passes them to the callback or else to the stream.
#include <stdio.h>

static int records[100000];
static int count;

void add_binary_record(int record, int capacity, FILE* stream, void (*write_records)(const int*, int)) {
  records[count++] = record;
  if (count == capacity) {
    if (write_records != NULL) {
      write_records(records, count);
    } else {
      fwrite(records, sizeof(int), count, stream);
    }
    count = 0;
  }
}

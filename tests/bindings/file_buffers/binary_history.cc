// Appends the index of each step to the file argv[2], in the way that argv[1] names. It links binary_buffer.c.
#include <fcntl.h>
#include <floe/floe.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <string>

extern "C" void add_binary_record(int record, int capacity, FILE* stream, void (*write_records)(const int*, int));

namespace {

std::string way;
FILE* stream = nullptr;
std::ofstream cpp_stream;
int descriptor = -1;

void write_records(const int* records, int count) { fwrite(records, sizeof(int), count, stream); }

floe_step_result run_step(const floe_task* task, void* /*context*/) {
  const int record = static_cast<int>(task->step_index);
  if (way == "stream" || ((way == "header" || way == "once") && record == 0) || (way == "mixed" && record < 2)) {
    write_records(&record, 1);
  } else if (way == "words") {
    fprintf(stream, "%4d", record);
  } else if (way == "ofstream") {
    cpp_stream.write(reinterpret_cast<const char*>(&record), sizeof(record));
  } else if (way == "descriptor") {
    if (write(descriptor, &record, sizeof(record)) < 0) {
      return FLOE_STEP_FAILED;
    }
  } else if (way != "once") {
    add_binary_record(record, way == "header" ? 100000 : 2, stream, way == "callback" ? write_records : nullptr);
  }
  usleep(10000);
  return FLOE_STEP_NEXT;
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  way = arguments[1];
  if (way == "ofstream") {
    cpp_stream.open(arguments[2], std::ios::binary | std::ios::app);
  } else if (way == "descriptor") {
    descriptor = open(arguments[2], O_WRONLY | O_CREAT | O_APPEND, 0600);
  } else {
    stream = fopen(arguments[2], "ab");
  }
  floe_client* client = nullptr;
  return floe_connect(nullptr, &client) == FLOE_OK && floe_run_task(client, run_step, nullptr) == FLOE_STOPPED ? 0 : 1;
}

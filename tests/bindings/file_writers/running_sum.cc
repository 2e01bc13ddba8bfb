// Each of four steps appends 1 plus the sum of the earlier records to the file argv[2], in the way that argv[1] names.
// The first step of a process reads those records.
#include <fcntl.h>
#include <floe/floe.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <functional>
#include <string>

namespace {

std::function<bool(int&)> read_record;
std::function<bool(int)> write_record;
bool has_read = false;
int sum = 0;

floe_step_result run_step(const floe_task* task, void* /*context*/) {
  for (uint64_t index = 0; !has_read && index < task->step_index; ++index) {
    int record = 0;
    sum += read_record(record) ? record : 0;
  }
  has_read = true;
  const int record = sum + 1;
  sum += record;
  return !write_record(record) ? FLOE_STEP_FAILED : task->step_index == 3 ? FLOE_STEP_DONE : FLOE_STEP_NEXT;
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const std::string way = arguments[1];
  const int descriptor = open(arguments[2], O_RDWR | O_CREAT | (way == "cloexec" ? O_CLOEXEC : 0), 0600);
  std::fstream cpp_stream;
  if (way == "stream") {
    FILE* const stream = fdopen(descriptor, "r+b");
    read_record = [=](int& record) { return fread(&record, sizeof(record), 1, stream) == 1; };
    write_record = [=](int record) {
      return fseek(stream, 0, SEEK_CUR) == 0 && fwrite(&record, sizeof(record), 1, stream) == 1;
    };
  } else if (way == "fstream") {
    close(descriptor);
    cpp_stream.open(arguments[2], std::ios::in | std::ios::out | std::ios::binary);
    read_record = [&](int& record) { return cpp_stream.read(reinterpret_cast<char*>(&record), sizeof(record)).good(); };
    write_record = [&](int record) {
      return cpp_stream.write(reinterpret_cast<char*>(&record), sizeof(record)).good();
    };
  } else {
    read_record = [=](int& record) { return read(descriptor, &record, sizeof(record)) > 0; };
    write_record = [=](int record) { return write(descriptor, &record, sizeof(record)) > 0; };
  }
  floe_client* client = nullptr;
  if (floe_connect(nullptr, &client) != FLOE_OK) {
    return 1;
  }
  const floe_status status = floe_run_task(client, run_step, nullptr);
  return status == FLOE_OK || status == FLOE_STOPPED ? 0 : 1;
}

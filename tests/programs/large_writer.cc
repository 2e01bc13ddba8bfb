// Keeps many pages writable, at little cost to the disks: it stores to each, but only every 64th is not zero.
//
//   floe-large-writer write|verify PAGE_COUNT STRIDE PART_INDEX PART_COUNT
//   floe-large-writer task PAGE_COUNT STRIDE
//
// It uses every STRIDE-th page of its part of the region, PAGE_COUNT in all parts. `write` passes over them for ever,
// and prints a line after each pass. A task makes one pass in each step. `verify` prints the number of whole passes,
// and fails unless the pages are as they were at one instant.
#include <floe/floe.h>

#include <cstdio>
#include <cstdlib>
#include <string_view>

namespace {

constexpr uint64_t kPageSize = 4096;
constexpr uint64_t kMarkPeriod = 64;

struct Part {
  volatile uint64_t* words;
  uint64_t page_count;
  uint64_t stride;

  volatile uint64_t& get_word(uint64_t index) const { return words[index * stride * kPageSize / sizeof(uint64_t)]; }
};

void require_success(floe_status status) {
  if (status != FLOE_OK) {
    std::fprintf(stderr, "%s\n", floe_get_last_error());
    std::exit(1);
  }
}

void write_pass(const Part& part, uint64_t pass_number) {
  for (uint64_t index = 0; index < part.page_count; ++index) {
    part.get_word(index) = index % kMarkPeriod == 0 ? pass_number : 0;
  }
}

floe_step_result run_step(const floe_task* task, void* part) {
  write_pass(*static_cast<const Part*>(part), task->step_index + 1);
  return FLOE_STEP_NEXT;
}

int verify_part(const Part& part) {
  const uint64_t first_mark = part.get_word(0);
  uint64_t previous_mark = first_mark;
  for (uint64_t index = 0; index < part.page_count; index += kMarkPeriod) {
    const uint64_t mark = part.get_word(index);
    if (mark > previous_mark || mark + 1 < first_mark) {
      std::fprintf(stderr, "page %lu is of pass %lu, after one of pass %lu\n", index, mark, previous_mark);
      return 1;
    }
    previous_mark = mark;
  }
  std::printf("%lu\n", previous_mark);
  return 0;
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::string_view mode = argument_count > 1 ? arguments[1] : "";
  if (argument_count != (mode == "task" ? 4 : 6)) {
    std::fputs("wrong number of arguments: see large_writer.cc\n", stderr);
    return 2;
  }
  const auto get_number = [&](int index) { return std::strtoull(arguments[index], nullptr, 10); };
  const uint64_t page_count = get_number(2);
  const uint64_t stride = get_number(3);
  floe_client* client = nullptr;
  floe_region region;
  require_success(floe_connect(nullptr, &client));
  require_success(floe_open_region(client, "state", page_count * stride * kPageSize, &region));
  uint32_t part_index = 0;
  uint32_t part_count = 0;
  if (mode == "task") {
    require_success(floe_get_task_identity(client, &part_index, &part_count));
  } else {
    part_index = static_cast<uint32_t>(get_number(4));
    part_count = static_cast<uint32_t>(get_number(5));
  }
  Part part{static_cast<uint64_t*>(region.address), page_count / part_count, stride};
  part.words = &part.get_word(part_index * part.page_count);
  if (mode == "task") {
    require_success(floe_run_task(client, run_step, &part));
    return 0;
  }
  if (mode == "verify") {
    return verify_part(part);
  }
  for (uint64_t pass_number = 1;; ++pass_number) {
    write_pass(part, pass_number);
    std::printf("%lu\n", pass_number);
    std::fflush(stdout);
  }
}

// Usage: campaign_stencil STOP_FILE
// A job with neighbours, discards, a cut callback and an uneven load, whose output stencil.py computes. It ends at the
// first reporting step at which STOP_FILE exists. A step must not be repeated.
//
// Each task has one band of pages for even steps and one for odd steps. A band's first page is its header, and the
// other pages are a function of the header's value, so a task checks every byte that it reads.

#include <floe/floe.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <ctime>

namespace {

constexpr size_t kDataPageCount = 15;
constexpr uint64_t kMultiplier = 6364136223846793005;
constexpr uint64_t kReportPeriod = 16;
// After this number of steps, the next third of the tasks becomes the expensive one.
constexpr uint64_t kLoadPeriod = 400;
constexpr std::clock_t kExtraCpuTime = CLOCKS_PER_SEC * 4 / 1000;

using Page = std::array<uint64_t, FLOE_PAGE_SIZE / sizeof(uint64_t)>;

struct Band {
  uint64_t step_count;  // One more than the index of the step that wrote the band.
  uint64_t value;
  uint64_t previous_value;
  alignas(FLOE_PAGE_SIZE) std::array<Page, kDataPageCount> pages;
};

struct Stencil {
  std::array<Band, 2>* bands;  // By task index, then by the parity of the step.
  const char* stop_path;
};

// Together they select each of the store's encodings.
enum class Pattern : uint8_t { kZero, kDoubles, kFloats, kText, kSparse, kRandom, kCount };

uint64_t mix_bits(uint64_t value) {
  value *= kMultiplier;
  return value ^ value >> 29;
}

Pattern select_pattern(uint64_t value, size_t page_index) {
  const size_t run_length = value % 2 == 0 ? 1 : 8;
  return static_cast<Pattern>(mix_bits(value + (page_index + 1) / run_length) % static_cast<uint64_t>(Pattern::kCount));
}

uint64_t compute_word(Pattern pattern, uint64_t value, uint64_t word_index) {
  const uint64_t noise = mix_bits(mix_bits(value + word_index));
  const double sample = static_cast<double>(value % 4096) - 1e-4 * static_cast<double>(word_index * word_index);
  switch (pattern) {
    case Pattern::kDoubles:
      return noise % 16 == 0 ? 0 : std::bit_cast<uint64_t>(sample);
    case Pattern::kFloats:
      return std::bit_cast<uint64_t>(std::array{static_cast<float>(sample), static_cast<float>(sample - 0.1)});
    case Pattern::kText:
      return mix_bits(value + noise % 8) & 0x7f7f7f7f7f7f7f7f;
    case Pattern::kSparse:
      return noise % 512 == 0 ? noise : 0;
    case Pattern::kRandom:
      return noise;
    default:
      return 0;
  }
}

Page compute_page(uint64_t value, size_t page_index) {
  const Pattern pattern = select_pattern(value, page_index);
  Page page{};
  for (size_t index = 0; index < page.size(); ++index) {
    page[index] = compute_word(pattern, value, page_index * page.size() + index);
  }
  return page;
}

void check_status(floe_status status) {
  if (status != FLOE_OK) {
    fprintf(stderr, "campaign_stencil: status %d: %s\n", status, floe_get_last_error());
    _exit(1);
  }
}

void check_read(bool is_correct, const floe_task& task, const char* description, const void* address) {
  if (!is_correct) {
    fprintf(stderr, "campaign_stencil: task %" PRIu32 " read a wrong %s at %p in step %" PRIu64 "\n", task.task_index,
            description, address, task.step_index);
    abort();
  }
}

void check_page(const floe_task& task, const Band& band, size_t index) {
  check_read(band.pages[index] == compute_page(band.value, index), task, "page", &band.pages[index]);
}

std::array<uint32_t, 2> list_neighbors(uint32_t task_index, uint32_t task_count) {
  return {(task_index + task_count - 1) % task_count, (task_index + 1) % task_count};
}

// Checks the bands of the previous step, and returns the value of this step.
uint64_t compute_value(const floe_task& task, const Stencil& stencil) {
  const size_t parity = (task.step_index + 1) % 2;
  const Band& source = stencil.bands[task.task_index][parity];
  const Band& destination = stencil.bands[task.task_index][1 - parity];
  check_read(source.step_count == task.step_index, task, "header", &source);
  for (size_t index = 0; index < kDataPageCount; ++index) {
    check_page(task, source, index);
    const Page& page = destination.pages[index];  // The cut callback may have discarded it.
    check_read(page == Page{} || page == compute_page(source.previous_value, index), task, "dead page", &page);
  }
  uint64_t value = source.value + task.step_index;
  for (const uint32_t neighbor : list_neighbors(task.task_index, task.task_count)) {
    const Band& band = stencil.bands[neighbor][parity];
    check_read(band.step_count == task.step_index, task, "header of a neighbour", &band);
    check_page(task, band, 0);  // The node can predict this read, but not the next one.
    check_page(task, band, value % kDataPageCount);
    value = mix_bits(value + band.value);
  }
  return value;
}

void write_band(const floe_task& task, const Stencil& stencil, uint64_t value) {
  std::array<Band, 2>& bands = stencil.bands[task.task_index];
  Band& band = bands[task.step_index % 2];
  band.step_count = task.step_index + 1;
  band.value = value;
  band.previous_value = bands[(task.step_index + 1) % 2].value;
  for (size_t index = 0; index < kDataPageCount; ++index) {
    if (select_pattern(value, index) == Pattern::kZero && value % 3 == 0) {
      check_status(floe_discard(task.client, &band.pages[index], FLOE_PAGE_SIZE));
    } else {
      band.pages[index] = compute_page(value, index);
    }
  }
}

void generate_load(const floe_task& task) {
  if (task.task_index * 3 / task.task_count == task.step_index / kLoadPeriod % 3) {
    const std::clock_t end_time = std::clock() + kExtraCpuTime;
    while (std::clock() < end_time) {
    }
  }
}

floe_step_result run_step(const floe_task* task, void* user_data) {
  const Stencil& stencil = *static_cast<const Stencil*>(user_data);
  const uint64_t value = task->step_index == 0 ? mix_bits(task->task_index + 1) : compute_value(*task, stencil);
  write_band(*task, stencil, value);
  generate_load(*task);
  if (task->step_index % 5 == 0) {
    check_status(floe_neighbor_barrier(task));
    for (const uint32_t neighbor : list_neighbors(task->task_index, task->task_count)) {
      const Band& band = stencil.bands[neighbor][task->step_index % 2];
      check_read(band.step_count == task->step_index + 1, *task, "header after floe_neighbor_barrier", &band);
      check_page(*task, band, 1);
    }
  }
  if ((task->step_index + 1) % kReportPeriod != 0) {
    return FLOE_STEP_NEXT;
  }
  printf("%" PRIu64 " %" PRIu32 " %" PRIu64 "\n", task->step_index, task->task_index, value);
  double stop_count = access(stencil.stop_path, F_OK) == 0 ? 1 : 0;
  check_status(floe_allreduce(task, &stop_count, 1, FLOE_SUM));
  return stop_count > 0 ? FLOE_STEP_DONE : FLOE_STEP_NEXT;
}

void discard_next_band(const floe_task* task, void* user_data) {
  const Stencil& stencil = *static_cast<const Stencil*>(user_data);
  // The callback may be cut short, so a failure is no violation.
  floe_discard(task->client, &stencil.bands[task->task_index][task->step_index % 2], sizeof(Band));
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fprintf(stderr, "usage: campaign_stencil STOP_FILE\n");
    return 2;
  }
  floe_client* client = nullptr;
  check_status(floe_connect(nullptr, &client));
  uint32_t task_index = 0;
  uint32_t task_count = 0;
  check_status(floe_get_task_identity(client, &task_index, &task_count));
  floe_region region{};
  check_status(floe_open_region(client, std::getenv("FLOE_JOB_NAME"), sizeof(Band) * 2 * task_count, &region));
  Stencil stencil{static_cast<std::array<Band, 2>*>(region.address), arguments[1]};
  const std::array<uint32_t, 2> neighbors = list_neighbors(task_index, task_count);
  check_status(floe_set_neighbors(client, neighbors.data(), 1));  // The second neighbour names this task.
  check_status(floe_set_cut_callback(client, discard_next_band, &stencil));
  if (const floe_status status = floe_run_task(client, run_step, &stencil); status != FLOE_STOPPED) {
    check_status(status);
  }
  floe_disconnect(client);
  return 0;
}

// A cut inside a step keeps that step's lines, since its repetition may skip some of its work. The home then omits
// those that the same task prints again.
#include <algorithm>

#include "base/hash.h"
#include "jobs/job.h"
#include "jobs/job_record.h"

namespace floe {
namespace {

/// Bounds what a cut stores besides the output.
constexpr size_t kMaxStepLineCount = 4096;

uint64_t hash_line(const wire::TaskEventT& event, std::string_view line) {
  uint64_t hash = mix_bits(uint64_t{event.task_index} << 8 | static_cast<uint64_t>(event.kind));
  for (const char character : line) {
    hash = mix_bits(hash ^ static_cast<uint8_t>(character));
  }
  return hash;
}

}  // namespace

void Job::append_task_output(const wire::TaskEventT& event) {
  const bool is_stderr = event.kind == wire::TaskEventKind::kStderr;
  if (event.step_index == kUnknownStepIndex) {
    return output_.append_output(event.task_index, is_stderr, event.text);
  }
  if (std::exchange(output_step_index_, event.step_index) != event.step_index) {
    step_line_hashes_.clear();
  }
  output_.append_new_lines(event.task_index, is_stderr, event.text, [&](std::string_view line) {
    const uint64_t hash = hash_line(event, line);
    if (step_line_hashes_.size() < kMaxStepLineCount) {
      step_line_hashes_.push_back(hash);
    }
    const auto matches = std::ranges::equal_range(record_.interrupted_line_hashes, hash);
    if (event.step_index != record_.step_index || matches.empty()) {
      return false;
    }
    record_.interrupted_line_hashes.erase(matches.begin());
    return true;
  });
}

void Job::add_interrupted_lines(wire::JobRecordT& record) const {
  if (output_step_index_ == record.step_index) {
    std::vector<uint64_t>& hashes = record.interrupted_line_hashes;
    hashes.insert(hashes.end(), step_line_hashes_.begin(), step_line_hashes_.end());
    hashes.resize(std::min(hashes.size(), kMaxStepLineCount));
    std::ranges::sort(hashes);
    // Equal lines may each report another item of work, so their repetition cannot be recognized.
    std::erase_if(
        hashes, [all_hashes = hashes](uint64_t hash) { return std::ranges::equal_range(all_hashes, hash).size() > 1; });
  }
}

}  // namespace floe

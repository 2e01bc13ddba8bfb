#include "sim/env/simulated_disk.h"

#include <algorithm>

#include "base/pages.h"
#include "sim/env/sampling.h"

namespace floe::sim {
namespace {

constexpr size_t kSectorSize = 512;

Error make_not_found_error(const std::string& name) {
  return make_error(ErrorCode::kNotFound, "{}: No such file or directory", name);
}
Error make_no_space_error(const std::string& name) {
  return make_error(ErrorCode::kNoSpace, "{}: No space left on device", name);
}
Error make_io_error(const std::string& name) { return make_error(ErrorCode::kSystem, "{}: Input/output error", name); }

void check_alignment(uint64_t offset, uint64_t size) {
  FLOE_CHECK(offset % kPageSize == 0 && size % kPageSize == 0, "offset {}, size {}", offset, size);
}

Buffer allocate_zero_page() {
  Buffer page = Buffer::allocate(kPageSize);
  std::ranges::fill(page.span(), std::byte{0});
  return page;
}

/// Returns an unshared copy of a page of `image`.
Buffer copy_page(const SimulatedDisk::Image& image, uint64_t index) {
  const auto found = image.pages.find(index);
  return found == image.pages.end() ? allocate_zero_page() : Buffer::copy_from(found->second.span());
}

/// Splits the concatenation of `parts` into pages, and pads the last one with zeros.
std::vector<Buffer> split_into_pages(const std::vector<Buffer>& parts) {
  std::vector<Buffer> pages;
  size_t page_offset = 0;
  for (const Buffer& part : parts) {
    for (size_t offset = 0; offset < part.size();) {
      const size_t size = std::min(part.size() - offset, kPageSize - page_offset);
      if (size == kPageSize) {
        pages.push_back(part.slice(offset, size));
      } else {
        if (page_offset == 0) {
          pages.push_back(allocate_zero_page());
        }
        std::copy_n(part.data() + offset, size, pages.back().data() + page_offset);
      }
      offset += size;
      page_offset = (page_offset + size) % kPageSize;
    }
  }
  return pages;
}

}  // namespace

SimulatedDisk::SimulatedDisk(Clock& clock, uint64_t seed, DiskOptions options)
    : clock_(clock), random_(seed), options_(options) {}

TimePoint SimulatedDisk::reserve_queue(uint64_t byte_count, Duration latency) {
  if (options_.bytes_per_second != 0) {
    latency += from_seconds(static_cast<double>(byte_count) / static_cast<double>(options_.bytes_per_second));
  }
  queue_end_ = std::max(queue_end_, clock_.now()) + latency;
  return queue_end_;
}

template <typename T, typename Finish>
Future<T> SimulatedDisk::finish_at(TimePoint time, Finish finish) {
  Promise<T> promise;
  Future<T> future = promise.get_future();
  clock_.schedule(time - clock_.now(), [this, abandon_count = abandon_count_, promise = std::move(promise),
                                        finish = std::move(finish)]() mutable {
    if (abandon_count == abandon_count_) {
      promise.set(finish());
    }
  });
  return future;
}

template <typename T>
Future<T> SimulatedDisk::complete_at(TimePoint time, Result<T> result) {
  return finish_at<T>(time, [result = std::move(result)]() mutable { return std::move(result); });
}

Future<std::vector<FileInfo>> SimulatedDisk::list_files() {
  return complete_at<std::vector<FileInfo>>(reserve_queue(0, 0s), get_files());
}

Future<> SimulatedDisk::write(std::string name, uint64_t offset, std::vector<Buffer> parts) {
  uint64_t size = 0;
  for (const Buffer& part : parts) {
    size += part.size();
  }
  check_alignment(offset, size);
  if (size > get_free_bytes()) {
    return complete_at<Ok>(reserve_queue(0, 0s), make_no_space_error(name));
  }
  const TimePoint end = reserve_queue(size, 0s);
  if (draw_chance(random_, options_.write_failure_probability)) {
    return complete_at<Ok>(end, make_io_error(name));
  }
  counters_.written_bytes += size;
  add_change(files_[name],
             {.first_page = offset / kPageSize, .page_count = size / kPageSize, .pages = split_into_pages(parts)});
  return complete_at<Ok>(end, Ok{});
}

Future<> SimulatedDisk::sync(std::string name) {
  ++counters_.sync_count;
  const bool has_failed = draw_chance(random_, options_.sync_failure_probability);
  const TimePoint end = reserve_queue(0, options_.sync_latency);
  if (!files_.contains(name)) {
    return complete_at<Ok>(end, make_not_found_error(name));
  }
  return finish_at<Ok>(end, [this, name, has_failed, sequence = last_sequence_]() -> Result<> {
    if (const auto file = files_.find(name); file != files_.end()) {
      settle_changes(file->second, sequence, has_failed);
    }
    return has_failed ? Result<>(make_io_error(name)) : Ok{};
  });
}

Future<Buffer> SimulatedDisk::read(std::string name, uint64_t offset, size_t size) {
  check_alignment(offset, size);
  Result<Buffer> bytes = read_bytes(name, offset, size);
  const TimePoint end = reserve_queue(bytes ? bytes->size() : 0, options_.read_latency);
  return complete_at(end, std::move(bytes));
}

Future<> SimulatedDisk::punch_hole(std::string name, uint64_t offset, uint64_t size) {
  check_alignment(offset, size);
  const auto file = files_.find(name);
  if (file == files_.end()) {
    return complete_at<Ok>(reserve_queue(0, 0s), make_not_found_error(name));
  }
  add_change(file->second, {.first_page = offset / kPageSize, .page_count = size / kPageSize});
  return complete_at<Ok>(reserve_queue(0, 0s), Ok{});
}

Future<> SimulatedDisk::remove_file(std::string name) {
  return complete_at(reserve_queue(0, 0s), files_.erase(name) == 0 ? Result<>(make_not_found_error(name)) : Ok{});
}

Future<> SimulatedDisk::replace_file(std::string name, Buffer contents) {
  // One sync makes the new contents durable and renames them. The caller hears of it after a second one.
  const TimePoint rename_time = std::max(small_file_queue_end_, clock_.now()) + options_.sync_latency;
  small_file_queue_end_ = rename_time + options_.sync_latency;
  const auto result = std::make_shared<Result<>>(Ok{});
  finish_at<Ok>(rename_time, [this, name, contents, result] {
    if (draw_chance(random_, options_.sync_failure_probability)) {
      *result = make_io_error(name);
    } else if (contents.size() > get_free_bytes()) {
      *result = make_no_space_error(name);
    } else {
      Image image;
      apply_change({.page_count = count_pages(contents.size()), .pages = split_into_pages({contents})}, image);
      image.size = contents.size();
      files_[name] = {image, image};
    }
    return Ok{};
  }).detach();
  return finish_at<Ok>(small_file_queue_end_, [result] { return *result; });
}

Future<Buffer> SimulatedDisk::read_file(std::string name) {
  return finish_at<Buffer>(small_file_queue_end_, [this, name] { return read_bytes(name, 0, UINT64_MAX); });
}

uint64_t SimulatedDisk::get_free_bytes() { return options_.capacity - std::min(options_.capacity, get_used_bytes()); }

uint64_t SimulatedDisk::get_used_bytes() const {
  uint64_t page_count = 0;
  for (const auto& [name, file] : files_) {
    page_count += file.current.pages.size();
  }
  return page_count * kPageSize;
}

std::vector<FileInfo> SimulatedDisk::get_files() const {
  std::vector<FileInfo> files;
  files.reserve(files_.size());
  for (const auto& [name, file] : files_) {
    files.push_back({name, file.current.size});
  }
  return files;
}

void SimulatedDisk::abandon_operations() {
  ++abandon_count_;
  queue_end_ = {};
  small_file_queue_end_ = {};
}

void SimulatedDisk::cut_power() {
  abandon_operations();
  for (auto entry = files_.begin(); entry != files_.end();) {
    if (!entry->second.durable && draw_chance(random_, 0.5)) {
      entry = files_.erase(entry);
    } else {
      settle_changes(entry->second, last_sequence_, true);
      ++entry;
    }
  }
}

SimulatedDisk::Snapshot SimulatedDisk::take_snapshot() const {
  Snapshot snapshot;
  for (const auto& [name, file] : files_) {
    if (file.durable) {
      snapshot.emplace(name, *file.durable);
    }
  }
  return snapshot;
}

void SimulatedDisk::restore_snapshot(const Snapshot& snapshot) {
  abandon_operations();
  files_.clear();
  for (const auto& [name, image] : snapshot) {
    files_[name] = {image, image};
  }
}

void SimulatedDisk::corrupt(const std::string& name, uint64_t offset) {
  File& file = files_.at(name);
  FLOE_CHECK(offset < file.current.size, "offset {}, size {}", offset, file.current.size);
  const Buffer page = copy_page(file.current, offset / kPageSize);
  page.span()[offset % kPageSize] ^= std::byte{0xff};
  file.current.pages[offset / kPageSize] = page;
  if (file.durable && offset < file.durable->size) {
    file.durable->pages[offset / kPageSize] = page;
  }
}

void SimulatedDisk::truncate(const std::string& name, uint64_t size) {
  File& file = files_.at(name);
  Image& image = file.current;
  image.size = std::min(image.size, size);
  image.pages.erase(image.pages.lower_bound(count_pages(image.size)), image.pages.end());
  file = {image, image};
}

void SimulatedDisk::apply_change(const Change& change, Image& image) {
  const uint64_t end_page = change.first_page + change.page_count;
  if (change.pages.empty()) {
    image.pages.erase(image.pages.lower_bound(change.first_page), image.pages.lower_bound(end_page));
    return;
  }
  for (uint64_t index = 0; index < change.page_count; ++index) {
    image.pages[change.first_page + index] = change.pages[index];
  }
  image.size = std::max(image.size, end_page * kPageSize);
}

void SimulatedDisk::add_change(File& file, Change change) {
  change.sequence = ++last_sequence_;
  apply_change(change, file.current);
  file.unsynced.push_back(std::move(change));
}

void SimulatedDisk::settle_changes(File& file, uint64_t sequence, bool is_lossy) {
  Image& durable = file.durable ? *file.durable : file.durable.emplace(Image{});
  for (; !file.unsynced.empty() && file.unsynced.front().sequence <= sequence; file.unsynced.pop_front()) {
    if (!is_lossy || draw_chance(random_, 0.25)) {
      apply_change(file.unsynced.front(), durable);
    } else if (draw_chance(random_, 0.5)) {
      tear_change(file.unsynced.front(), durable);
    }
  }
  if (is_lossy) {
    file.current = durable;
    for (const Change& change : file.unsynced) {
      apply_change(change, file.current);
    }
  }
}

void SimulatedDisk::tear_change(const Change& change, Image& image) {
  const double survival_probability = draw_one_of(random_, {0.5, 0.9, 0.99});
  for (uint64_t index = 0; index < change.pages.size(); ++index) {
    size_t size = kPageSize;
    if (!draw_chance(random_, survival_probability)) {
      size = draw_below(random_, kPageSize / kSectorSize) * kSectorSize;
    }
    const Buffer page = copy_page(image, change.first_page + index);
    std::copy_n(change.pages[index].data(), size, page.data());
    apply_change({.first_page = change.first_page + index, .page_count = 1, .pages = {page}}, image);
  }
}

Result<Buffer> SimulatedDisk::read_bytes(const std::string& name, uint64_t offset, uint64_t size) {
  const auto file = files_.find(name);
  if (file == files_.end()) {
    return make_not_found_error(name);
  }
  if (draw_chance(random_, options_.read_failure_probability)) {
    return make_io_error(name);
  }
  const Image& image = file->second.current;
  Buffer bytes = Buffer::allocate_aligned(std::min(size, image.size - std::min(image.size, offset)));
  for (size_t position = 0; position < bytes.size(); position += kPageSize) {
    const std::span<std::byte> target = bytes.span().subspan(position, std::min(kPageSize, bytes.size() - position));
    if (const auto page = image.pages.find((offset + position) / kPageSize); page != image.pages.end()) {
      std::copy_n(page->second.data(), target.size(), target.begin());
    } else {
      std::ranges::fill(target, std::byte{0});
    }
  }
  counters_.read_bytes += bytes.size();
  return bytes;
}

}  // namespace floe::sim

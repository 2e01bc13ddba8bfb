#include "linux/files/original_file.h"

#include <fcntl.h>

#include <algorithm>
#include <set>

#include "base/pages.h"

namespace floe {

Result<ReferencedFiles> find_referenced_files(const std::vector<std::filesystem::path>& directories,
                                              const FileHistories& histories) {
  std::set<uint64_t> identities;
  std::set<uint64_t> shared_identities;
  ReferencedFiles files;
  const auto add_file = [&](const std::string& path, std::optional<RetainedFile> retained) {
    if (const uint64_t identity = open_logged_entry(path).get_identity();
        identities.contains(identity) || (retained && shared_identities.contains(identity))) {
      files.try_emplace(identity, ReferencedFile{path, std::move(retained)});
    }
  };
  // A file with several names is taken from its own path, or else from one that the rollback need not empty for it.
  for (const auto& [path, history] : histories) {
    for (const HistoryEntry& entry : history.get_entries()) {
      if (entry.file.reference) {
        identities.insert(entry.file.reference->identity);
      }
      shared_identities.insert(entry.file.shared_identities.begin(), entry.file.shared_identities.end());
    }
    if (history.find_reference() != nullptr && history.is_original_file(open_logged_entry(path).get_identity())) {
      add_file(path, std::nullopt);
    }
  }
  if (identities.empty() && shared_identities.empty()) {
    return files;
  }
  for (const std::filesystem::path& directory : directories) {
    const Result<std::vector<RetainedFile>> retained_files = list_retained_files(directory);
    FLOE_RETURN_IF_ERROR(retained_files);
    for (const RetainedFile& file : *retained_files) {
      add_file(file.path, file);
    }
  }
  for (const auto& [path, history] : histories) {
    add_file(path, std::nullopt);
  }
  return files;
}

OriginalFile::OriginalFile(const FileHistory& history, ReferencedFiles& referenced_files)
    : origin_(history.get_origin()) {
  // What follows a reference is about other files at the path.
  const HistoryEntry* const last_entry = history.find_reference();
  const HistoryOrder end_order = last_entry != nullptr
                                     ? HistoryOrder(last_entry->version, last_entry->file.reference->time)
                                     : HistoryOrder(UINT64_MAX, 0);
  for (const HistoryEntry& entry : history.get_entries()) {
    // An earlier rollback has changed only bytes that the entries before it have saved.
    has_unsaved_bytes_ |= entry.file.unsaved_offset < origin_.size && entry.get_order() <= end_order &&
                          (is_write_version(entry.version) || &entry == &history.get_entries().front());
    for (const auto& [offset, block] : entry.file.blocks) {
      const Block candidate{&entry, block};
      if (offset < origin_.size && (candidate.get_order() <= end_order || &entry == last_entry)) {
        Block& earliest = blocks_.try_emplace(offset, candidate).first->second;
        earliest = candidate.get_order() < earliest.get_order() ? candidate : earliest;
      }
    }
  }
  if (last_entry != nullptr && blocks_.size() < divide_rounding_up(origin_.size, kUndoBlockSize)) {
    reference_ = &*last_entry->file.reference;
    if (const auto found = referenced_files.find(reference_->identity);
        found != referenced_files.end() && !has_unsaved_bytes_ && history.is_original_file(reference_->identity)) {
      check_referenced_file(found->second);
    }
  }
}

// With a digest, the file may have grown or been touched since.
void OriginalFile::check_referenced_file(ReferencedFile& file) {
  const DirectoryEntry base = open_logged_entry(file.path);
  const bool is_unchanged =
      reference_->has_digest != 0
          ? base.get_size() >= reference_->size &&
                digest_file_range(base.file.get(), 0, reference_->size) == reference_->digest
          : base.get_size() == reference_->size && base.get_modification_time() == reference_->modification_time;
  if (!is_unchanged || !has_original_tail(base.file, reference_->size)) {
    return;
  }
  if (const std::optional<Comparison> comparison = compare_contents(base.file, reference_->size)) {
    referenced_file_ = &file;
    file.is_intact = base.get_size() == origin_.size && comparison->changed_offsets.empty();
    if (reference_->has_digest != 0) {
      digest_ = reference_->digest - comparison->difference;
    }
  }
}

std::vector<uint64_t> OriginalFile::list_block_offsets() const {
  std::vector<uint64_t> offsets;
  for (uint64_t offset = 0; offset < origin_.size; offset += kUndoBlockSize) {
    offsets.push_back(offset);
  }
  return offsets;
}

Result<std::string> OriginalFile::read_block(const FileDescriptor& base, uint64_t offset) const {
  const auto block = blocks_.find(offset);
  if (block == blocks_.end()) {
    return read_file_range(base.get(), offset, get_block_size(offset));
  }
  const FileDescriptor log(::open(block->second.entry->log_path.c_str(), O_RDONLY | O_CLOEXEC));
  return read_file_range(log.get(), block->second.saved.log_offset,
                         std::min(block->second.saved.size, get_block_size(offset)));
}

// It also checks that every block beyond `size` was saved.
bool OriginalFile::has_original_tail(const FileDescriptor& base, uint64_t size) const {
  const uint64_t tail_offset = origin_.size - std::min(origin_.size, kUndoTailSize);
  const uint64_t first_offset = std::min(tail_offset, size);
  std::string tail;
  for (uint64_t offset = first_offset - first_offset % kUndoBlockSize; offset < origin_.size;
       offset += kUndoBlockSize) {
    const Result<std::string> bytes = read_block(base, offset);
    if (!bytes || bytes->size() != get_block_size(offset)) {
      return false;
    }
    tail += bytes->substr(std::min(bytes->size(), std::max(offset, tail_offset) - offset));
  }
  return origin_.size == 0 || compute_undo_checksum(tail) == origin_.tail_checksum;
}

bool OriginalFile::is_complete(const DirectoryEntry& present) const {
  return reference_ != nullptr ? referenced_file_ != nullptr
                               : !has_unsaved_bytes_ && has_original_tail(present.file, present.get_size());
}

std::optional<OriginalFile::Comparison> OriginalFile::compare_contents(const FileDescriptor& base,
                                                                       uint64_t size) const {
  const std::optional<ContentDigest> extension = digest_file_range(base.get(), origin_.size, size);
  if (!extension) {
    return std::nullopt;
  }
  Comparison comparison{.difference = *extension};
  for (const auto& [offset, block] : blocks_) {
    const Result<std::string> original = read_block(base, offset);
    const Result<std::string> bytes =
        read_file_range(base.get(), offset, std::min(get_block_size(offset), size - std::min(size, offset)));
    if (!original || !bytes) {
      return std::nullopt;
    }
    if (*bytes != *original) {
      comparison.changed_offsets.push_back(offset);
      comparison.difference += digest_bytes(offset, *bytes) - digest_bytes(offset, *original);
    }
  }
  return comparison;
}

bool OriginalFile::write_blocks(const std::vector<uint64_t>& offsets, const FileDescriptor& target,
                                const FileFence& fence) const {
  const DirectoryEntry base =
      referenced_file_ != nullptr ? open_logged_entry(referenced_file_->path) : DirectoryEntry();
  return std::ranges::all_of(offsets, [&](uint64_t offset) {
    errno = EIO;
    const Result<std::string> bytes = read_block(base.file, offset);
    return bytes && bytes->size() == get_block_size(offset) && fence() &&
           write_file_range(target.get(), offset, *bytes);
  });
}

}  // namespace floe

#include "linux/files/file_rollback.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <climits>
#include <cstring>
#include <fstream>
#include <optional>
#include <random>
#include <sstream>

#include "base/hash.h"
#include "linux/files/call_changes.h"
#include "linux/files/undo_record.h"
#include "linux/temporary_directory.h"

namespace floe {
namespace {

namespace fs = std::filesystem;
using Paths = std::vector<std::string>;

/// Changes files as the observed tasks of a job do.
class FileRollbackTest : public testing::Test {
 protected:
  static constexpr size_t kTaskCount = 2;

  FileRollbackTest() { take_cut(); }

  std::string get_path(const std::string& name) const { return directory / name; }

  std::optional<std::string> read_file(const std::string& name) const {
    std::ostringstream bytes;
    bytes << std::ifstream(get_path(name)).rdbuf();
    return fs::exists(get_path(name)) ? std::optional(bytes.str()) : std::nullopt;
  }

  uint64_t read_identity(const std::string& name) const {
    return read_file_identity(FileDescriptor(::open(get_path(name).c_str(), O_PATH | O_CLOEXEC)).get());
  }

  FileVersion take_cut() {
    ++epoch;
    for (std::optional<UndoLogWriter>& log : logs) {
      log.emplace(list_undo_directories({}, location).front(), make_write_version(1, epoch), limits);
    }
    return make_file_version(1, epoch);
  }

  void log_change(const std::string& name, FileChange change, size_t task_index = 0) {
    change.path = get_path(name);
    change.previous_size = open_directory_entry(change.path).get_size();
    ASSERT_TRUE(logs[task_index]->record_change(change));
  }

  /// A signal ends the write after `written_size` bytes.
  void write_file(const std::string& name, uint64_t offset, const std::string& bytes, size_t task_index = 0,
                  size_t written_size = SIZE_MAX) {
    if (!read_file(name)) {
      log_change(name, {.flags = 0}, task_index);
      std::ofstream(get_path(name)).close();
    }
    const uint64_t end_offset = offset + bytes.size();
    log_change(name,
               {.offset = offset,
                .end_offset = end_offset,
                .growth = end_offset - std::min(end_offset, read_file(name)->size()),
                .identity = read_identity(name),
                .read_new_bytes = [&](uint64_t position, uint64_t size) { return bytes.substr(position, size); }},
               task_index);
    overwrite_file(name, offset, bytes.substr(0, written_size));
  }

  /// As another program does.
  void overwrite_file(const std::string& name, uint64_t offset, const std::string& bytes) const {
    std::fstream(get_path(name)).seekp(static_cast<std::streamoff>(offset)) << bytes;
  }

  void rename_file(const std::string& name, const std::string& new_name, size_t task_index = 0) {
    ASSERT_TRUE(logs[task_index]->record_changes(describe_rename(get_path(name), get_path(new_name), 0)));
    fs::rename(get_path(name), get_path(new_name));
  }

  void remove_file(const std::string& name, size_t task_index = 0) {
    log_change(name, {.end_offset = UINT64_MAX, .is_removal = true}, task_index);
    fs::remove(get_path(name));
  }

  /// Returns the contents of the new file.
  std::string rotate_restart_file(char value) {
    if (read_file("restart")) {
      rename_file("restart", "restart.old");
    }
    std::string bytes(3 * kUndoBlockSize, value);
    write_file("restart", 0, bytes);
    return bytes;
  }

  fs::path get_last_log_path() const {
    const Result<PinnedDirectory> logs = PinnedDirectory::open_owned(get_log_directory(), CreationMode::kOpenExisting);
    return get_log_directory() / list_undo_logs(*logs)->rbegin()->second.filename();
  }

  fs::path get_log_directory() const { return list_undo_directories({}, location).front(); }

  /// Logs a change whose sync a crash interrupts, so that the log's first record has the earlier synced size.
  void log_unsynced_change(const std::string& name, const FileChange& change) {
    const std::string summary = read_file(get_last_log_path())->substr(0, sizeof(ChangeSummary));
    log_change(name, change);
    take_cut();
    overwrite_file(get_last_log_path(), 0, summary);
  }

  Paths roll_back(FileVersion version) {
    const Result<FileRollbackResult> result = roll_back_files({}, {location, version, take_cut(), false, true});
    EXPECT_TRUE(result) << result.error().message;
    EXPECT_EQ(result->missing_log_reason, "");
    inexact_paths = result->inexact_paths;
    return result->named_paths;
  }

  const TemporaryDirectory temporary_directory;
  const fs::path directory = fs::canonical(temporary_directory.get_path());
  UndoLogLocation location{7, directory};
  UndoLogWriter::Limits limits;
  uint32_t epoch = 0;
  /// Of the last `roll_back`.
  Paths inexact_paths;
  std::array<std::optional<UndoLogWriter>, kTaskCount> logs;
};

TEST_F(FileRollbackTest, LargeWriteIsUndoneWhereverASignalHasEndedIt) {
  const auto make_bytes = [](uint64_t seed, size_t size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(mix_bits(++seed)); });
    return bytes;
  };
  constexpr uint64_t kOffset = 1000;
  const std::string original = make_bytes(0, 3 << 20);
  const std::string written = make_bytes(1 << 30, 5 << 20);
  write_file("restart", 0, original);
  for (const size_t written_size : {written.size(), (1 << 19) - kOffset, (9 << 18) - kOffset, (9 << 19) - kOffset}) {
    const FileVersion cut = take_cut();
    write_file("restart", kOffset, written, 0, written_size);
    EXPECT_EQ(roll_back(cut), Paths()) << written_size;
    EXPECT_TRUE(read_file("restart") == original) << written_size;
  }
}

TEST_F(FileRollbackTest, FewSyncsForNewFilesChangeTheSizeOfTheLog) {
  constexpr int kFileCount = 400;
  const FileVersion cut = take_cut();
  std::set<uint64_t> log_sizes;
  for (int index = 0; index < kFileCount; ++index) {
    write_file(fmt::format("new-{}", index), 0, "record");
    log_sizes.insert(fs::file_size(get_last_log_path()));
  }
  EXPECT_LT(log_sizes.size(), 20);
  EXPECT_EQ(roll_back(cut), Paths());
  for (int index = 0; index < kFileCount; ++index) {
    EXPECT_EQ(read_file(fmt::format("new-{}", index)), std::nullopt);
  }
}

TEST_F(FileRollbackTest, EveryCutOfABranchingHistoryGetsItsLargeFilesBack) {
  const Paths names{"first", "second", "third"};
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is seeded.
  std::vector<std::pair<FileVersion, Paths>> cuts;
  const auto read_files = [&] {
    Paths descriptions;
    for (const std::string& name : names) {
      const DirectoryEntry entry = open_directory_entry(get_path(name));
      const Result<std::string> header = read_file_range(entry.file.get(), 0, entry.file ? 20 : 0);
      descriptions.push_back(fmt::format("{} {}", entry.get_size(), *header));
    }
    return descriptions;
  };
  for (int round = 0; round < 60; ++round) {
    cuts.emplace_back(take_cut(), read_files());
    for (int count = 0; count < 4; ++count) {
      const size_t name_index = random() % names.size();
      const std::string& name = names[name_index];
      if (!fs::exists(get_path(name))) {
        write_file(name, 0, fmt::to_string(random()));
        if (const uint64_t size = kMaxCopiedFileSize + 1; random() % 4 != 0) {  // It is sparse.
          log_change(name, {.offset = size, .end_offset = UINT64_MAX, .growth = size - read_file(name)->size()});
          fs::resize_file(get_path(name), size);
        }
      } else if (random() % 4 == 0) {
        remove_file(name);
      } else {
        rename_file(name, names[(name_index + 1 + random() % 2) % names.size()]);
      }
    }
    if (random() % 2 == 0) {
      const auto& [version, files] = cuts[random() % cuts.size()];
      ASSERT_EQ(roll_back(version), Paths()) << "round " << round;
      ASSERT_EQ(read_files(), files) << "round " << round;
    }
  }
}

TEST_F(FileRollbackTest, EveryCutOfABranchingHistoryGetsItsFilesBack) {
  const Paths names{"first", "second"};
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is seeded.
  std::vector<std::pair<FileVersion, std::vector<std::optional<std::string>>>> cuts;
  const auto read_files = [&] { return std::vector{read_file(names[0]), read_file(names[1])}; };
  for (int round = 0; round < 40; ++round) {
    cuts.emplace_back(take_cut(), read_files());
    for (int count = 0; count < 4; ++count) {
      const size_t name_index = random() % names.size();
      const std::string& name = names[name_index];
      const size_t task_index = random() % kTaskCount;
      const uint64_t size = read_file(name).value_or("").size();
      const uint64_t offset = random() % (size + 1);
      const uint64_t choice = size == 0 ? 0 : random() % 6;
      if (choice < 4) {
        const std::string bytes(1 + random() % (2 * kUndoBlockSize), static_cast<char>('a' + random() % 26));
        write_file(name, choice < 2 ? size : offset, bytes, task_index);
      } else if (choice == 4) {
        log_change(name, {.offset = offset, .end_offset = UINT64_MAX}, task_index);
        fs::resize_file(get_path(name), offset);
      } else {
        rename_file(name, names[1 - name_index], task_index);
      }
    }
    if (random() % 2 == 0) {
      const auto& [version, files] = cuts[random() % cuts.size()];
      ASSERT_EQ(roll_back(version), Paths()) << "round " << round;
      ASSERT_TRUE(read_files() == files) << "round " << round;
    }
  }
}

TEST_F(FileRollbackTest, FileThatAnotherProgramHasExtendedOrReplacedIsNamed) {
  write_file("extended", 0, "first\n");
  write_file("replaced", 0, "first\n");
  const FileVersion version = take_cut();
  write_file("extended", 6, "second\n");
  write_file("replaced", 6, "second\n");
  std::ofstream(get_path("extended"), std::ios::app) << "note\n";
  std::ofstream(get_path("replaced")) << "other text\n";
  EXPECT_EQ(roll_back(version), (Paths{get_path("extended"), get_path("replaced")}));
  EXPECT_EQ(read_file("extended"), "first\nsecond\nnote\n");
  EXPECT_EQ(read_file("replaced"), "other text\n");
}

TEST_F(FileRollbackTest, FileThatAnotherProgramHasOverwrittenInPlaceIsNamed) {
  const Paths names{"after", "appended", "before", "swapped"};
  for (const std::string& name : names) {
    write_file(name, 0, "0123456789");
  }
  const FileVersion version = take_cut();
  for (const std::string& name : names) {
    write_file(name, 0, "ab");
  }
  overwrite_file("after", 5, "x");
  overwrite_file("before", 5, "x");
  write_file("before", 2, "cd");
  write_file("appended", 10, "cd");
  overwrite_file("appended", 11, "x");
  overwrite_file("swapped", 5, "65");
  EXPECT_EQ(roll_back(version),
            (Paths{get_path("after"), get_path("appended"), get_path("before"), get_path("swapped")}));
  EXPECT_EQ(read_file("after"), "ab234x6789");
  EXPECT_EQ(read_file("appended"), "ab23456789cx");
  EXPECT_EQ(read_file("before"), "abcd4x6789");
  EXPECT_EQ(read_file("swapped"), "ab23465789");
  EXPECT_EQ(inexact_paths.size(), names.size());
}

TEST_F(FileRollbackTest, WriteOfAnotherProgramIsKeptAfterTheJobHasRenamedItsFile) {
  const FileVersion version = take_cut();
  write_file("old", 0, "0123456789");
  overwrite_file("old", 5, "x");
  rename_file("old", "new");
  EXPECT_EQ(roll_back(version), Paths{get_path("new")});
  EXPECT_EQ(read_file("new.floe-1"), "01234x6789");
  EXPECT_FALSE(read_file("new") || read_file("old"));
}

TEST_F(FileRollbackTest, NewLinkToALargeInputIsRemovedWithoutReadingIt) {
  std::ofstream(get_path("input")) << "header";
  fs::resize_file(get_path("input"), 5 * kMaxDigestedLinkSize);
  const FileVersion version = take_cut();
  const std::optional<FileChange> change = describe_link({.path = {directory, "input"}}, get_path("link"));
  ASSERT_TRUE(change && change->added_digest == ContentDigest());
  log_change("link", *change);
  fs::create_hard_link(get_path("input"), get_path("link"));
  const Result<FileRollbackResult> result = roll_back_files({}, {location, version, take_cut()});
  EXPECT_TRUE(result && result->named_paths.empty());
  EXPECT_FALSE(fs::exists(get_path("link")) || fs::exists(get_path("link.floe-1")));
}

TEST_F(FileRollbackTest, WritesThatASignalHasEndedAreUndoneInEveryRollback) {
  const std::string original(20000, 'o');
  write_file("data", 0, original);
  const FileVersion version = take_cut();
  for (int round = 0; round < 3; ++round) {
    write_file("data", 100, std::string(9000, 'a'), 0, 2 * 4096 - 100);
    write_file("data", 19000, std::string(9000, 'b'), 1, 0);
    EXPECT_EQ(roll_back(version), Paths());
    EXPECT_TRUE(read_file("data") == original);
    take_cut();
  }
}

TEST_F(FileRollbackTest, BytesOfAnUnknownWriterOfAMappedFileAreKeptInACopy) {
  write_file("data", 0, "0123456789");
  const FileVersion version = take_cut();
  log_change("data", {.end_offset = 10, .flags = kHasChangedContents | kHasUnobservedWrites});
  overwrite_file("data", 5, "x");
  const FileVersion later_version = take_cut();
  EXPECT_EQ(roll_back(version), Paths{get_path("data")});
  EXPECT_EQ(read_file("data"), "0123456789");
  EXPECT_EQ(read_file("data.floe-1"), "01234x6789");
  std::ignore = roll_back(later_version);
  EXPECT_EQ(read_file("data"), "01234x6789");
}

TEST_F(FileRollbackTest, FileThatAnotherProgramHasCreatedAtTheOldPathOfARenamedOneIsKept) {
  write_file("old", 0, "records of the job\n");
  const FileVersion version = take_cut();
  rename_file("old", "new");
  std::ofstream(get_path("old")) << "note\n";
  EXPECT_EQ(roll_back(version), (Paths{get_path("new"), get_path("old")}));
  EXPECT_EQ(read_file("old"), "note\n");
  EXPECT_EQ(read_file("new"), "records of the job\n");
}

class RotationRollbackTest : public FileRollbackTest, public testing::WithParamInterface<bool> {};

TEST_P(RotationRollbackTest, FilesThatAreTooLargeToCopyAreRenamedBack) {
  limits = {.file_bytes = kUndoBlockSize, .digested_bytes = GetParam() ? UINT64_MAX : 0};
  const std::string old_bytes = rotate_restart_file('a');
  const std::string bytes = rotate_restart_file('b');
  write_file("log", 0, "first\n");
  const std::array identities{read_identity("restart"), read_identity("restart.old")};
  const FileVersion version = take_cut();
  rotate_restart_file('c');
  EXPECT_EQ(fs::hard_link_count(get_path("restart.old")), 1);
  const std::string later_bytes = rotate_restart_file('d');
  write_file("log", 0, "later\n");
  // Without digests, nothing shows that only the job has written the files that are replaced.
  EXPECT_EQ(roll_back(version), (GetParam() ? Paths() : Paths{get_path("restart"), get_path("restart.old")}));
  EXPECT_TRUE(read_file("restart.floe-1") == (GetParam() ? std::nullopt : std::optional(later_bytes)));
  EXPECT_TRUE(read_file("restart") == bytes && read_file("restart.old") == old_bytes);
  EXPECT_EQ((std::array{read_identity("restart"), read_identity("restart.old")}), identities);
  EXPECT_EQ(fs::hard_link_count(get_path("restart")), 1);
  EXPECT_EQ(read_file("log"), "first\n");
  expire_undo_logs({}, {location, UINT64_MAX});
  EXPECT_FALSE(fs::exists(list_undo_directories({}, location).front()));
}

INSTANTIATE_TEST_SUITE_P(Digests, RotationRollbackTest, testing::Bool());

TEST_F(FileRollbackTest, LargeInputsAreRenamedBackWithoutReadingThem) {
  limits = {.file_bytes = kUndoBlockSize, .digested_bytes = 0};
  const std::string old_bytes = rotate_restart_file('a');
  const std::string bytes = rotate_restart_file('b');
  const FileVersion version = take_cut();
  remove_file("restart.old");
  rename_file("restart", "consumed");
  EXPECT_EQ(roll_back(version), Paths());
  EXPECT_TRUE(read_file("restart") == bytes && read_file("restart.old") == old_bytes && !read_file("consumed"));
}

TEST_F(FileRollbackTest, LargeFileThatWasChangedAndThenRenamedIsRestoredInEveryCut) {
  limits.file_bytes = kUndoBlockSize;
  const std::string bytes = rotate_restart_file('a');
  const FileVersion version = take_cut();
  write_file("restart", 0, "header");
  write_file("restart", bytes.size(), "record");
  rename_file("restart", "archive");
  write_file("archive", bytes.size() + 6, "trailer");
  const std::optional<std::string> later_bytes = read_file("archive");
  const FileVersion later_version = take_cut();
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(roll_back(version), Paths());
    EXPECT_TRUE(read_file("restart") == bytes && !read_file("archive"));
    EXPECT_EQ(roll_back(later_version), Paths());
    EXPECT_TRUE(read_file("archive") == later_bytes && !read_file("restart"));
  }
}

TEST_F(FileRollbackTest, LargeFileThatWasOverwrittenAfterItsRenameIsKeptWithoutUnrelatedFiles) {
  limits.file_bytes = kUndoBlockSize;
  std::string bytes = rotate_restart_file('a');
  write_file("log", 0, "first\n");
  const FileVersion version = take_cut();
  rename_file("restart", "archive");
  write_file("archive", 0, "header");
  write_file("log", 0, "later\n");
  EXPECT_EQ(roll_back(version), (Paths{get_path("archive"), get_path("restart")}));
  EXPECT_TRUE(read_file("archive") == bytes.replace(0, 6, "header"));
  EXPECT_EQ(read_file("log"), "first\n");
}

TEST_F(FileRollbackTest, NewFileIsKeptIfItMayHoldTheOnlyCopyOfALostOne) {
  limits.file_bytes = kUndoBlockSize;
  rotate_restart_file('a');
  const FileVersion version = take_cut();
  write_file("restart.gz", 0, "compressed");
  remove_file("restart");
  fs::remove_all(list_undo_directories({}, location).front() / "retained");
  EXPECT_EQ(roll_back(version), (Paths{get_path("restart"), get_path("restart.gz")}));
  EXPECT_EQ(read_file("restart.gz"), "compressed");
}

TEST_F(FileRollbackTest, DeletedFileWhosePathIsTakenReturnsUnderAnotherName) {
  limits.file_bytes = kUndoBlockSize;
  const std::string bytes = rotate_restart_file('a');
  write_file("command", 0, "first\n");
  const FileVersion version = take_cut();
  write_file("result", 0, "result\n");
  for (const char* name : {"command", "restart"}) {
    remove_file(name);
    std::ofstream(get_path(name)) << "another file\n";
  }
  EXPECT_EQ(roll_back(version), (Paths{get_path("command"), get_path("restart")}));
  expire_undo_logs({}, {location, UINT64_MAX});
  EXPECT_EQ(read_file("command"), "another file\n");
  EXPECT_EQ(read_file("command.floe-1"), "first\n");
  EXPECT_TRUE(read_file("restart.floe-1") == bytes && !read_file("result"));
}

TEST_F(FileRollbackTest, IncompleteLastRecordIsIgnored) {
  write_file("log", 0, "first\n");
  const FileVersion version = take_cut();
  write_file("log", 6, "second\n");
  log_unsynced_change("log", {.end_offset = 1, .is_digested = false});
  const fs::path log_path = get_last_log_path();
  fs::resize_file(log_path, read_file(log_path)->rfind("second\n"));
  EXPECT_EQ(roll_back(version), Paths());
  EXPECT_EQ(read_file("log"), "first\n");
}

// A host's crash can leave the size of the log, but not its last sectors. The change of that record has not begun.
TEST_F(FileRollbackTest, TornLastRecordOfFullLengthIsIgnored) {
  const std::string bytes = "header\n" + std::string(2 * kUndoTailSize, 'x');
  write_file("log", 0, bytes);
  const FileVersion version = take_cut();
  write_file("log", bytes.size(), "second\n");
  log_unsynced_change("log", {.end_offset = 1, .is_digested = false});
  const fs::path log_path = get_last_log_path();
  overwrite_file(log_path, read_file(log_path)->rfind("header\n"), std::string(7, '\0'));
  EXPECT_EQ(roll_back(version), Paths());
  EXPECT_EQ(read_file("log"), bytes);
}

TEST_F(FileRollbackTest, ExpiryKeepsLaterLogsAndFinallyRemovesTheDirectory) {
  write_file("log", 0, "first\n");
  const FileVersion version = take_cut();
  write_file("log", 6, "second\n");
  expire_undo_logs({}, {location, version});
  EXPECT_NE(roll_back_files({}, {.location = location, .is_check_only = true})->missing_log_reason, "");
  EXPECT_EQ(roll_back(version), Paths());
  EXPECT_EQ(read_file("log"), "first\n");
  expire_undo_logs({}, {location, UINT64_MAX, true});
  EXPECT_FALSE(fs::exists(get_log_directory()) ||
               fs::exists(get_sibling_directory(get_log_directory(), kIndexDirectoryPrefix)));
}

TEST_F(FileRollbackTest, LogOfFormat1WithoutAnIndexIsApplied) {
  write_file("log", 0, "first\n");
  const FileVersion version = take_cut();
  write_file("log", 0, "other\nsecond\n");
  take_cut();
  std::string bytes = *read_file(get_last_log_path());
  UndoRecordHeader header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  header.summary = {};
  header.value = 1;
  std::memcpy(bytes.data(), &header, sizeof(header));
  header.checksum = compute_record_checksum(bytes.substr(0, sizeof(header) + header.path_size + header.data_size));
  std::memcpy(bytes.data(), &header, sizeof(header));
  overwrite_file(get_last_log_path(), 0, bytes);
  fs::remove_all(get_sibling_directory(get_log_directory(), kIndexDirectoryPrefix));
  EXPECT_EQ(roll_back(version), Paths());
  EXPECT_EQ(read_file("log"), "first\n");
}

TEST_F(FileRollbackTest, LogsThatAnotherAccountCanWriteAreNotApplied) {
  const FileVersion version = take_cut();
  write_file("log", 0, "first\n");
  fs::permissions(get_log_directory(), fs::perms::all);
  EXPECT_NE(roll_back_files({}, {location, version, take_cut()})->missing_log_reason, "");
  EXPECT_TRUE(roll_back_files({}, {.location = location, .target_version = version, .accepts_missing_logs = true}));
  EXPECT_EQ(read_file("log"), "first\n");
}

TEST_F(FileRollbackTest, LinkThatHasReplacedADirectoryIsNotFollowed) {
  fs::create_directory(get_path("output"));
  fs::create_directory(get_path("private"));
  write_file("output/settings", 0, "contents");
  const FileVersion version = take_cut();
  remove_file("output/settings");
  fs::remove(get_path("output"));
  fs::create_directory_symlink(get_path("private"), get_path("output"));
  EXPECT_EQ(roll_back(version), Paths{get_path("output/settings")});
  EXPECT_EQ(inexact_paths, Paths{get_path("output/settings")});
  EXPECT_TRUE(fs::is_empty(get_path("private")));
}

TEST_F(FileRollbackTest, ExpiryDeletesNoFileThroughALinkAmongTheRetainedFiles) {
  std::ofstream(get_path("private")) << "contents";
  fs::create_directories(get_log_directory() / "retained");
  fs::create_symlink(get_path("private"), get_log_directory() / "retained/1-0");
  expire_undo_logs({}, {location, UINT64_MAX});
  EXPECT_EQ(read_file("private"), "contents");
}

// The fence stands for any failure, and for a crash, after which the rollback cannot rename the file back.
TEST_F(FileRollbackTest, LargeRenamedFileOutlastsTheLogsOfARollbackThatHasFailedAtAnyChange) {
  limits.file_bytes = kUndoBlockSize;
  for (const bool is_crash : {false, true}) {
    for (int failure_index = 0, call_count = INT_MAX; call_count > failure_index; ++failure_index) {
      for (const char* name : {"restart", "used"}) {
        fs::remove(get_path(name));
      }
      const std::string bytes = rotate_restart_file('a');
      write_file("cache", 0, "cache");
      const uint64_t identity = read_identity("restart");
      const FileVersion version = take_cut();
      rename_file("restart", "used");
      remove_file("cache");
      call_count = 0;
      std::ignore = roll_back_files({}, {location, version, take_cut()}, [&]() -> Result<> {
        const int index = call_count++;
        return (is_crash ? index >= failure_index : index == failure_index)
                   ? Result<>(make_error(ErrorCode::kNoSpace, "failure"))
                   : Ok{};
      });
      expire_undo_logs({}, {location, UINT64_MAX, true});
      ASSERT_TRUE(is_crash ? std::any_of(fs::recursive_directory_iterator(directory), {},
                                         [&](const auto& entry) { return read_identity(entry.path()) == identity; })
                           : read_file("restart") == bytes || read_file("used") == bytes)
          << failure_index;
      take_cut();
    }
  }
}

TEST_F(FileRollbackTest, RollbackWritesNoBlockOnceItsFenceHasFailed) {
  write_file("state", 0, std::string(4 * kUndoBlockSize, 'a'));
  const FileVersion version = take_cut();
  write_file("state", 0, std::string(4 * kUndoBlockSize, 'b'));
  EXPECT_FALSE(roll_back_files({}, {location, version, take_cut()}, [&] {
    return read_file("state")->front() == 'a' ? Result<>(make_error(ErrorCode::kUnavailable, "cancelled")) : Ok{};
  }));
  EXPECT_EQ(std::ranges::count(*read_file("state"), 'a'), kUndoBlockSize);
}

}  // namespace
}  // namespace floe

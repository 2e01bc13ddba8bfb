// Runs the calls of a task's processes through the real FileCallHandler, and then as the kernel would.
#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <random>
#include <sstream>

#include "base/hash.h"
#include "linux/files/file_call_handler.h"
#include "linux/temporary_directory.h"

namespace floe {
namespace {

namespace fs = std::filesystem;
using Kind = FileCall::Kind;

std::string read_file(const fs::path& path) {
  std::ostringstream bytes;
  bytes << std::ifstream(path).rdbuf();
  return bytes.str();
}

/// What the job's record keeps of its processes.
struct TestJob {
  TemporaryDirectory directory;
  FileObservation observation{.version = make_write_version(1, 1), .submission_unix_seconds = 1};
  std::set<std::string> named_paths;
  uint64_t step_index = 0;

  std::string get_path(const std::string& name) const { return fs::canonical(directory.get_path()) / name; }

  /// The bytes of the job's files and of the preserved ones, without those of the undo logs, which expire.
  std::string read_all_bytes() const {
    std::string bytes;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory.get_path())) {
      if (entry.is_regular_file() && entry.path().native().find("/.floe-undo-") == std::string::npos) {
        bytes += read_file(entry.path());
      }
    }
    return bytes;
  }
};

class TestProcess {
 public:
  explicit TestProcess(TestJob& job) : job_(job) {
    state_.written_files = std::make_shared<WrittenFiles>();
    state_.version = job.observation.version;
    state_.step_reader = [&job] { return job.step_index; };
    handler_.emplace(TaskCommand{.working_directory = job.get_path(""), .job_id = 1, .files = job.observation},
                     fs::path(), state_);
  }
  TestProcess(const TestProcess&) = delete;
  TestProcess& operator=(const TestProcess&) = delete;

  ~TestProcess() {
    std::vector<uint64_t>& keys = job_.observation.continued_files;
    for (const FileEvent& event : state_.events) {
      if (event.kind == FileEventKind::kContinuable) {
        keys.push_back(hash_bytes(event.path));
      } else if (event.kind == FileEventKind::kDamaged) {
        job_.named_paths.insert(event.path);
      }
    }
    std::ranges::sort(keys);
    job_.observation.is_resumed = true;
    job_.observation.version += 2;
  }

  void begin_steps() { state_.mark_started(); }
  void begin_exit() { state_.is_stopped = true; }
  bool has_refused_call() const { return has_refused_call_; }

  void open_file(const std::string& name, int flags) {
    CallResult result = handle_call({.kind = Kind::kOpen, .path = get_argument(name), .flags = flags | O_CREAT});
    if (!has_refused_call_) {
      file_ = result.descriptor ? std::move(result.descriptor)
                                : FileDescriptor(::open(job_.get_path(name).c_str(), flags | O_CREAT, 0600));
    }
  }

  void write_bytes(std::string bytes, std::optional<uint64_t> offset = std::nullopt) {
    if (!handle_call({.kind = Kind::kWrite,
                      .descriptor = file_.get(),
                      .offset = offset,
                      .size = bytes.size(),
                      .segments = {{bytes.data(), bytes.size()}}})
             .value) {
      EXPECT_EQ(offset ? ::pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(*offset))
                       : ::write(file_.get(), bytes.data(), bytes.size()),
                std::ssize(bytes));
    }
  }

  /// As a sequential Fortran unit does.
  void truncate_at_position() {
    const off_t size = ::lseek(file_.get(), 0, SEEK_CUR);
    if (!handle_call({.kind = Kind::kResize, .descriptor = file_.get(), .size = static_cast<uint64_t>(size)}).value) {
      EXPECT_EQ(::ftruncate(file_.get(), size), 0);
    }
  }

  void remove_file(const std::string& name) {
    if (!handle_call({.kind = Kind::kRemove, .path = get_argument(name)}).value) {
      ::unlink(job_.get_path(name).c_str());
    }
  }

  void rename_file(const std::string& name, const std::string& new_name) {
    if (!handle_call({.kind = Kind::kRename, .path = get_argument(name), .new_path = get_argument(new_name)}).value) {
      ::rename(job_.get_path(name).c_str(), job_.get_path(new_name).c_str());
    }
  }

 private:
  PathArgument get_argument(const std::string& name) const { return {"/", job_.get_path(name)}; }

  /// A refused call counts as skipped.
  CallResult handle_call(FileCall call) {
    call.thread_id = ::gettid();
    Result<CallResult> result = handler_->handle_call(call);
    has_refused_call_ |= !result;
    return result ? *std::move(result) : CallResult{.value = 0};
  }

  TestJob& job_;
  TaskFileState state_;
  std::optional<FileCallHandler> handler_;
  FileDescriptor file_;
  bool has_refused_call_ = false;
};

/// A program whose steps add one record each to the file "log", and that knows nothing of restarts.
struct Program {
  enum class Cleanup : uint8_t { kNone, kRemoval, kRotation, kReplacement, kCount };

  int flags = O_WRONLY;
  Cleanup cleanup = Cleanup::kNone;
  bool opens_in_step = false;
  bool truncates_after_open = false;
  bool is_binary = false;
  bool has_header = false;
  bool has_trailer = false;
  bool writes_slots = false;

  static Program draw_program(std::mt19937& random) {
    const auto draw = [&](uint32_t count) { return random() % count; };
    return {.flags = (draw(2) == 0 ? O_WRONLY : O_RDWR) | (draw(2) == 0 ? O_TRUNC : 0) | (draw(4) == 0 ? O_APPEND : 0),
            .cleanup = draw(2) == 0 ? Cleanup::kNone : static_cast<Cleanup>(draw(static_cast<int>(Cleanup::kCount))),
            .opens_in_step = draw(4) == 0,
            .truncates_after_open = draw(4) == 0,
            .is_binary = draw(2) == 0,
            .has_header = draw(2) == 0,
            .has_trailer = draw(6) == 0,
            .writes_slots = draw(6) == 0};
  }

  /// Whether Floe must continue its file.
  bool is_stream() const {
    return cleanup == Cleanup::kNone && !opens_in_step && !has_trailer && !writes_slots && !repeats_header();
  }
  /// Such a program asks for another header in each process.
  bool repeats_header() const { return has_header && (flags & (O_APPEND | O_TRUNC)) == O_APPEND; }

  std::string format_record(uint64_t step_index) const {
    return fmt::format("<{:04}>{}", step_index, is_binary ? '\0' : '\n');
  }

  void open_log(TestProcess& process) const {
    if (cleanup == Cleanup::kRemoval) {
      process.remove_file("log");
    } else if (cleanup == Cleanup::kRotation) {
      process.rename_file("log", "log.old");
    } else if (cleanup == Cleanup::kReplacement) {
      process.open_file("new", O_WRONLY | O_TRUNC);
      process.rename_file("new", "log");
    }
    process.open_file("log", flags);
    if (has_header) {
      process.write_bytes(is_binary ? std::string("header\0", 7) : "header\n");
    }
    if (truncates_after_open && (flags & O_APPEND) == 0) {
      process.truncate_at_position();
    }
  }

  void run_process(TestJob& job, uint64_t step_count) const {
    TestProcess process(job);
    if (!opens_in_step) {
      open_log(process);
    }
    process.begin_steps();
    for (uint64_t index = 0; index < step_count; ++index, ++job.step_index) {
      if (opens_in_step && index == 0) {
        open_log(process);
      }
      const std::string record = format_record(job.step_index);
      process.write_bytes(record, writes_slots ? std::optional((job.step_index + 1) * record.size()) : std::nullopt);
    }
    process.begin_exit();
    if (has_trailer && !writes_slots) {
      process.write_bytes(std::string(3, '\0'));
    }
    EXPECT_FALSE(process.has_refused_call());
  }
};

TEST(RestartTrackerTest, RandomProgramsLoseNoRecordAndTheirFilesAreExactOrNamed) {
  int stream_count = 0;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937 random(seed);
    const Program program = Program::draw_program(random);
    TestJob job;
    for (int process_count = 0; process_count < 3; ++process_count) {
      program.run_process(job, 2 + random() % 3);
    }
    TestJob plain_job;
    program.run_process(plain_job, job.step_index);

    const std::string all_bytes = job.read_all_bytes();
    for (uint64_t step_index = 0; step_index < job.step_index; ++step_index) {
      EXPECT_NE(all_bytes.find(program.format_record(step_index)), std::string::npos) << "step " << step_index;
    }
    const std::string log = read_file(job.get_path("log"));
    if (program.is_stream()) {
      ++stream_count;
      EXPECT_EQ(log, read_file(plain_job.get_path("log")));
      EXPECT_TRUE(job.named_paths.empty());
    } else if (log.find(program.format_record(0)) == std::string::npos) {
      EXPECT_FALSE(job.named_paths.empty());
    }
  }
  EXPECT_GT(stream_count, 30);
}

TEST(RestartTrackerTest, NewLineOfTheStartFollowsTheRecordsOfATextFile) {
  TestJob job;
  for (const char* time : {"1", "2"}) {
    TestProcess process(job);
    process.open_file("log", O_WRONLY | O_TRUNC);
    process.write_bytes("model\n");
    process.write_bytes(fmt::format("start {}\n", time));
    process.begin_steps();
    process.write_bytes(fmt::format("step {}\n", job.step_index++));
  }
  EXPECT_EQ(read_file(job.get_path("log")), "model\nstart 1\nstep 0\nstart 2\nstep 1\n");
}

TEST(RestartTrackerTest, BinaryFileWithAnotherHeaderIsKeptAndNamed) {
  TestJob job;
  for (const char time : {'1', '2'}) {
    TestProcess process(job);
    process.open_file("log", O_WRONLY | O_TRUNC);
    process.write_bytes({'\0', time});
    process.begin_steps();
    process.write_bytes(job.step_index++ == 0 ? "first" : "2nd");
  }
  EXPECT_EQ(read_file(job.get_path("log.floe-1")), std::string(1, '\0') + "1first");
  EXPECT_EQ(read_file(job.get_path("log")), std::string(1, '\0') + "22nd");
  EXPECT_EQ(job.named_paths, std::set{job.get_path("log")});
}

TEST(RestartTrackerTest, SnapshotIsKeptAlthoughItIsNotNamed) {
  TestJob job;
  for (int process_count = 0; process_count < 2; ++process_count) {
    TestProcess process(job);
    process.begin_steps();
    for (int index = 0; index < 2; ++index, ++job.step_index) {
      process.open_file("restart", O_WRONLY | O_TRUNC);
      process.write_bytes(fmt::format("<{}>", job.step_index));
    }
  }
  EXPECT_TRUE(job.named_paths.empty());
  EXPECT_NE(job.read_all_bytes().find("<1>"), std::string::npos);
  EXPECT_EQ(job.read_all_bytes().find("<2>"), std::string::npos);
}

TEST(RestartTrackerTest, FileOfAReleaseWithoutKeysIsKeptAndNamed) {
  TestJob job;
  job.observation.is_resumed = true;
  job.observation.submission_unix_seconds = 0;
  std::ofstream(job.get_path("history")) << "records\n";
  TestProcess(job).open_file("history", O_RDWR | O_TRUNC);
  EXPECT_EQ(read_file(job.get_path("history.floe-1")), "records\n");
  EXPECT_EQ(job.named_paths, std::set{job.get_path("history")});
}

// L912: the record is that of a job of 3ba315a6 whose freeze made the file's first write.
TEST(RestartTrackerTest, StreamWhoseKeyAnEarlierReleaseOmittedIsNamed) {
  for (const int flags : {O_WRONLY | O_TRUNC, O_RDWR}) {
    TestJob job;
    job.observation.is_resumed = true;
    std::ofstream(job.get_path("history")) << "records\n";
    {
      TestProcess process(job);
      process.open_file("history", flags);
      process.begin_steps();
      process.write_bytes("later\n");
    }
    EXPECT_EQ(read_file(job.get_path("history.floe-1")), "records\n");
    EXPECT_EQ(job.named_paths, std::set{job.get_path("history")});
  }
}

TEST(RestartTrackerTest, FileThatOnlyTheStartWritesIsNotNamed) {
  TestJob job;
  for (int process_count = 0; process_count < 2; ++process_count) {
    TestProcess process(job);
    process.open_file("parameters", O_WRONLY | O_TRUNC);
    process.write_bytes("size 1\n");
    process.begin_steps();
  }
  EXPECT_TRUE(job.named_paths.empty());
}

TEST(RestartTrackerTest, TruncationIsRefusedIfItsBytesCannotBeKept) {
  constexpr size_t kFileSize = 1 << 16;
  TestJob job;
  {
    TestProcess process(job);
    process.open_file("history", O_RDWR | O_TRUNC);
    process.begin_steps();
    process.write_bytes(std::string(kFileSize, 'r'), 0);
  }
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit low_limit{kFileSize / 2, limit.rlim_max};
  const auto previous_handler = std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &low_limit);
  TestProcess process(job);
  process.open_file("history", O_RDWR | O_TRUNC);
  ::setrlimit(RLIMIT_FSIZE, &limit);
  std::signal(SIGXFSZ, previous_handler);
  EXPECT_TRUE(process.has_refused_call());
  EXPECT_EQ(fs::file_size(job.get_path("history")), kFileSize);
}

TEST(JobFileTest, OnlyCachesOutsideTheWorkingDirectorysOwnPathAreOmitted) {
  EXPECT_TRUE(is_job_file("/home/a/.cache/run/log", "/home/a/.cache/run"));
  EXPECT_TRUE(is_job_file("/home/a/.cache/output/log", "/home/a/.cache/run"));
  EXPECT_TRUE(is_job_file("/home/a/run/__pycache__/log", "/home/a/run"));
  EXPECT_FALSE(is_job_file("/home/a/.cache/fonts", "/home/a/run"));
  EXPECT_FALSE(is_job_file("/home/a/run/.cache/fonts", "/home/a/run"));
  EXPECT_FALSE(is_job_file("/home/a/run/__pycache__/model.cpython-311.pyc.1234", "/home/a/run"));
  EXPECT_FALSE(is_job_file("pipe:[1]", "/home/a/run"));
}

}  // namespace
}  // namespace floe

#include "ocean/ocean_task.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <random>
#include <sstream>

#include "base/pages.h"

// A test double of the C API, with regions in this process's memory.

struct floe_client {  // NOLINT(readability-identifier-naming): the C API fixes the name.
  struct alignas(floe::kPageSize) Page {
    std::array<std::byte, floe::kPageSize> bytes;
    bool operator==(const Page&) const = default;
  };
  std::map<std::string, std::vector<Page>> regions;
  bool should_yield = false;
};

namespace {
floe_client connected_client;
}

floe_status floe_connect(const char*, floe_client** client) {
  *client = &connected_client;
  return FLOE_OK;
}

void floe_disconnect(floe_client*) {}

const char* floe_get_last_error() { return "no such region"; }

floe_status floe_open_region(floe_client* client, const char* name, size_t size, floe_region* region) {
  if (size == 0 && !client->regions.contains(name)) {
    return FLOE_NOT_FOUND;
  }
  auto& pages = client->regions.try_emplace(name, floe::count_pages(size)).first->second;
  *region = {pages.data(), pages.size() * floe::kPageSize};
  return FLOE_OK;
}

floe_status floe_delete_region(floe_client* client, const char* name) {
  return client->regions.erase(name) > 0 ? FLOE_OK : FLOE_NOT_FOUND;
}

floe_status floe_discard(floe_client*, void* shared_address, size_t size) {
  std::fill_n(static_cast<std::byte*>(shared_address), size, std::byte{0});
  return FLOE_OK;
}

floe_status floe_get_task_identity(const floe_client*, uint32_t* task_index, uint32_t* task_count) {
  *task_index = 0;
  *task_count = 1;
  return FLOE_OK;
}

floe_status floe_set_neighbors(floe_client*, const uint32_t*, size_t) { return FLOE_OK; }

floe_status floe_set_cut_callback(floe_client*, floe_cut_callback, void*) { return FLOE_OK; }

floe_status floe_barrier(const floe_task*) { return FLOE_OK; }

// test_ocean.py runs the three-dimensional job.
floe_status floe_exchange(const floe_task*, const floe_transfer*, size_t, const floe_transfer*, size_t) {
  return FLOE_INVALID_ARGUMENT;
}

int floe_should_yield(const floe_task* task) { return task->client->should_yield ? 1 : 0; }

floe_status floe_run_task(floe_client* client, floe_step_function step, void* user_data) {
  for (floe_task task{client, 0, 1, 0}; step(&task, user_data) == FLOE_STEP_NEXT;) {
    ++task.step_index;
  }
  return FLOE_OK;
}

namespace floe::ocean {
namespace {

using testing::HasSubstr;

class OceanTaskTest : public testing::Test {
 protected:
  static constexpr uint64_t kStepCount = 120;
  static constexpr uint64_t kOutputStep = kStepCount + 2;
  static constexpr uint64_t kJobStepCount = kStepCount + 4;

  void SetUp() override {
    std::filesystem::create_directories(directory_);
    ASSERT_TRUE(run_reference(options_, console_));
    reference_digest_ = take_digest();
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  /// Checks that the results are exactly one line with a positive rate, and clears them.
  std::string take_digest() {
    const std::string line = results_.str();
    results_.str("");
    EXPECT_THAT(line, testing::MatchesRegex("sha256=[0-9a-f]{64} steps_per_second=[0-9.]*[1-9][0-9.]*\n"));
    return line.substr(0, line.find(' '));
  }

  /// Replaces every task's process.
  void start_processes(uint32_t task_count) {
    tasks_.clear();
    for (uint32_t index = 0; index < task_count; ++index) {
      tasks_.emplace_back(options_, "ocean", console_);
    }
  }

  void run_task_step(uint32_t task_index, uint64_t step_index) {
    const Result<floe_step_result> result =
        tasks_[task_index].run_step({&client_, task_index, static_cast<uint32_t>(tasks_.size()), step_index});
    ASSERT_TRUE(result) << result.error().message;
    EXPECT_EQ(*result, step_index + 1 == kJobStepCount ? FLOE_STEP_DONE : FLOE_STEP_NEXT);
  }

  /// Runs the tasks of each step in a random order, since nothing orders them in a cluster.
  void run_steps(uint64_t begin, uint64_t end) {
    std::vector<uint32_t> order(tasks_.size());
    std::iota(order.begin(), order.end(), 0);
    for (uint64_t step_index = begin; step_index < end; ++step_index) {
      std::shuffle(order.begin(), order.end(), random_);
      for (const uint32_t task_index : order) {
        run_task_step(task_index, step_index);
      }
    }
  }

  const std::filesystem::path directory_ = fmt::format("{}/ocean_task_test.{}", testing::TempDir(), ::getpid());
  RunOptions options_{.relief = {"/usr/share/ferret-vis/data/etopo120.cdf"},
                      .winds = {{"/usr/share/ferret-vis/data/coads_climatology.cdf"}},
                      .step_count = kStepCount,
                      .output_path = directory_ / "ocean.nc"};
  std::ostringstream results_;
  std::ostringstream progress_;
  const Console console_{results_, progress_};
  std::string reference_digest_;
  floe_client client_;
  std::vector<OceanTask> tasks_;
  std::mt19937 random_{1};
};

TEST_F(OceanTaskTest, DigestEqualsTheReferenceForAnyTaskCount) {
  for (const uint32_t task_count : {1, 2, 7, 100}) {  // The grid has 76 rows.
    start_processes(task_count);
    run_steps(0, kJobStepCount);
    EXPECT_EQ(take_digest(), reference_digest_) << task_count << " tasks";
    EXPECT_TRUE(client_.regions.empty());
  }
}

TEST_F(OceanTaskTest, RefinedJobThatYieldsAtEveryRowEqualsTheReference) {
  options_.refinement = 3;
  options_.step_count = 21;
  ASSERT_TRUE(run_reference(options_, console_));
  const std::string expected_digest = take_digest();
  client_.should_yield = true;
  for (const uint32_t task_count : {1, 7}) {
    start_processes(task_count);
    std::map<uint64_t, int> yield_count_by_step;
    floe_step_result result = FLOE_STEP_NEXT;
    for (uint64_t step_index = 0; result != FLOE_STEP_DONE; ++step_index) {
      for (uint32_t index = 0; index < task_count; ++index) {
        while ((result = *tasks_[index].run_step({&client_, index, task_count, step_index})) == FLOE_STEP_YIELD) {
          if (const int count = ++yield_count_by_step[step_index]; count == 5 || count == 50) {
            start_processes(task_count);
          }
        }
      }
    }
    EXPECT_EQ(take_digest(), expected_digest) << task_count << " tasks";
    EXPECT_THAT(yield_count_by_step,
                testing::ElementsAre(testing::Pair(1, 3 * 76), testing::Pair(23, 3 * 76), testing::Key(25)));
  }
}

TEST_F(OceanTaskTest, DiscardAtEveryBoundaryZeroesOneTimeLevelAndKeepsTheDigest) {
  start_processes(3);
  for (uint64_t step_index = 0; step_index < kJobStepCount; ++step_index) {
    for (uint32_t index = 0; index < 3; ++index) {
      tasks_[index].discard_dead_level({&client_, index, 3, step_index});
    }
    if (step_index == kStepCount) {
      EXPECT_GE(std::ranges::count(client_.regions.at("ocean"), floe_client::Page{}), 76 * 2);
    }
    run_steps(step_index, step_index + 1);
  }
  EXPECT_EQ(take_digest(), reference_digest_);
}

TEST_F(OceanTaskTest, NewProcessesTakeOverAndRepeatAnyStep) {
  for (uint64_t step_index = 0; step_index < kJobStepCount; ++step_index) {
    start_processes(3);
    run_steps(step_index, step_index + 1);
    if (step_index == kOutputStep) {
      results_.str("");  // A restore discards the output that follows its cut.
    }
    start_processes(3);
    run_steps(step_index, step_index + 1);
  }
  EXPECT_THAT(results_.str(), testing::StartsWith(reference_digest_));
  EXPECT_TRUE(client_.regions.empty());
}

TEST_F(OceanTaskTest, RefusesWindsThatDifferFromThoseOfTheFirstStep) {
  start_processes(1);
  run_steps(0, 1);
  options_.winds.eastward_variable_name = "VWND";
  options_.winds.northward_variable_name = "UWND";
  start_processes(1);
  const Result<floe_step_result> result = tasks_[0].run_step({&client_, 0, 1, 1});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("other relief or wind values"));
}

TEST_F(OceanTaskTest, ResumesFromACutWithoutTheInputFiles) {
  start_processes(4);
  run_steps(0, kOutputStep - 1);
  const floe_client cut = client_;
  run_steps(kOutputStep - 1, kJobStepCount);
  EXPECT_EQ(take_digest(), reference_digest_);

  client_ = cut;
  options_.relief.path = options_.winds.paths.front() = directory_ / "absent.nc";
  start_processes(4);
  run_steps(kOutputStep - 1, kOutputStep);
  start_processes(4);
  run_steps(kOutputStep, kJobStepCount);
  EXPECT_EQ(take_digest(), reference_digest_);
}

TEST_F(OceanTaskTest, NoPageIsWrittenByTwoTasks) {
  constexpr uint32_t kTaskCount = 5;
  start_processes(kTaskCount);
  run_steps(0, 1);
  const std::vector<floe_client::Page>& pages = client_.regions.at("ocean");
  std::map<size_t, uint32_t> writer_by_page;
  for (uint64_t step_index = 1; step_index < 8; ++step_index) {
    for (uint32_t task_index = 0; task_index < kTaskCount; ++task_index) {
      const std::vector<floe_client::Page> old_pages(pages.begin(), pages.end());
      run_task_step(task_index, step_index);
      for (size_t page = 0; page < pages.size(); ++page) {
        if (pages[page] != old_pages[page]) {
          EXPECT_EQ(writer_by_page.try_emplace(page, task_index).first->second, task_index) << "page " << page;
        }
      }
    }
  }
  EXPECT_GT(writer_by_page.size(), pages.size() * 3 / 4);
}

TEST_F(OceanTaskTest, RejectsAReliefThatDiffersBetweenMachines) {
  start_processes(2);
  run_steps(0, 1);
  options_.relief.path.replace_filename("etopo60.cdf");
  const Result<floe_step_result> result = OceanTask(options_, "ocean", console_).run_step({&client_, 1, 2, 1});
  EXPECT_THAT(result.error().message, HasSubstr("task 1 read a different relief"));
}

TEST_F(OceanTaskTest, JobIgnoresTheRegionOfAnEarlierJobWithItsName) {
  connected_client.regions["ocean-pacific-1"].resize(1);
  ::setenv("FLOE_JOB_NAME", "pacific", 1);
  ::setenv("FLOE_JOB_ID", "2", 1);
  ASSERT_TRUE(run_job_task(options_, console_));
  EXPECT_EQ(take_digest(), reference_digest_);
  EXPECT_THAT(connected_client.regions, testing::ElementsAre(testing::Key("ocean-pacific-1")));

  options_.winds.paths.front() = directory_ / "absent.nc";
  EXPECT_THAT(run_job_task(options_, console_).error().message, HasSubstr("task 0 failed in step 0"));
  EXPECT_THAT(progress_.str(), HasSubstr("absent.nc: No such file or directory"));
}

}  // namespace
}  // namespace floe::ocean

#include "jobs/record/output_log.h"

#include <gtest/gtest.h>

namespace floe {
namespace {

std::string read_stdout(const OutputLog& log, uint64_t cursor = 0) {
  std::string text;
  while (cursor < log.get_end_offset()) {
    wire::WatchJobReplyT reply;
    log.read_output(cursor, reply);
    for (const auto& chunk : reply.output) {
      text += chunk->is_stderr ? "" : chunk->text;
    }
    cursor = reply.next_cursor;
  }
  return text;
}

TEST(OutputLogTest, AssemblesLinesAcrossASnapshot) {
  OutputLog log;
  log.append_output(0, false, "first\nsec");
  log.append_output(1, false, "thi");
  log.append_output(0, true, "error\n");
  OutputLog restored(log.to_stored());
  restored.append_output(0, false, "ond\n");
  restored.append_output(1, false, "rd\n");
  EXPECT_EQ(read_stdout(restored), "first\nsecond\nthird\n");
  EXPECT_EQ(read_stdout(restored, 2), "rst\nsecond\nthird\n");
}

TEST(OutputLogTest, UnterminatedLinesCountTowardsTheLimitOfACut) {
  constexpr uint32_t kTaskCount = 100;
  constexpr uint64_t kLimit = 1 << 20;
  OutputLog log;
  for (uint32_t task_index = 0; task_index < kTaskCount; ++task_index) {
    log.append_output(task_index, false, std::string(OutputLog::kMaxLineSize, 'x'));
  }
  const auto capture_log = [&](uint64_t limit) {
    return log.to_stored(compute_output_limit({log.get_stored_size()}, limit));
  };
  const wire::StoredOutputT stored = capture_log(kLimit);
  EXPECT_LE(OutputLog(stored).get_stored_size(), kLimit);
  EXPECT_GT(stored.dropped_byte_count, 0);
  EXPECT_EQ(capture_log(log.get_stored_size()).partial_lines.size(), kTaskCount);
}

TEST(OutputLogTest, LongLineIsBrokenOnlyByAnotherTask) {
  const std::string piece(OutputLog::kMaxLineSize + 1, 'x');
  OutputLog log;
  log.append_output(0, false, piece);
  log.append_output(0, false, piece);
  log.append_output(1, false, "other\n");
  EXPECT_EQ(read_stdout(log), piece + piece + "\nother\n");
}

TEST(OutputLogTest, TruncationRestoresTheUnterminatedLines) {
  OutputLog log;
  log.append_output(0, false, "first\nsec");
  const wire::StoredOutputT position = log.mark_position();
  log.append_output(0, false, "tion\n");
  log.append_output(1, true, "error\n");
  log.append_output(1, false, "unterminated");
  log.set_reader_cursor(log.get_end_offset());
  log.truncate_to(position);
  log.append_output(0, false, "ond\n");
  log.flush_all_tasks();
  EXPECT_EQ(read_stdout(log), "first\nsecond\n");
  EXPECT_EQ(log.get_unread_size(), 7);
}

TEST(OutputLogTest, TruncationBeforeTheRetainedOutputKeepsItsOffset) {
  OutputLog log;
  log.append_output(0, false, "first\n");
  const wire::StoredOutputT position = log.mark_position();
  for (int index = 0; index < 100; ++index) {
    log.append_output(0, false, std::string(OutputLog::kMaxLineSize, 'x') + "\n");
  }
  log.truncate_to(position);
  EXPECT_EQ(log.get_start_offset(), 6);
  EXPECT_EQ(log.get_end_offset(), 6);
}

TEST(OutputLogTest, AlternatingStreamsStayBoundedAndKeepTheirOffsets) {
  constexpr uint64_t kLineCount = 200'000;
  OutputLog log;
  for (uint64_t line = 0; line < kLineCount; ++line) {
    log.append_output(0, line % 2 == 0, "\n");
  }
  const wire::StoredOutputT stored = log.to_stored();
  EXPECT_LT(stored.chunks.size(), kLineCount / 2);
  EXPECT_EQ(OutputLog(stored).get_end_offset(), kLineCount);
}

}  // namespace
}  // namespace floe

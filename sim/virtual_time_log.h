#pragma once

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include "env/clock.h"

namespace floe::sim {

/// While it exists, log lines begin with the time of `clock`.
class VirtualTimeLog {
 public:
  explicit VirtualTimeLog(const Clock& clock) {
    auto formatter = std::make_unique<spdlog::pattern_formatter>();
    formatter->add_flag<TimeFlag>('*', clock).set_pattern("%* %L %v");
    spdlog::set_formatter(std::move(formatter));
  }
  VirtualTimeLog(const VirtualTimeLog&) = delete;
  VirtualTimeLog& operator=(const VirtualTimeLog&) = delete;
  ~VirtualTimeLog() { spdlog::set_pattern("%+"); }

 private:
  class TimeFlag : public spdlog::custom_flag_formatter {
   public:
    explicit TimeFlag(const Clock& clock) : clock_(clock) {}

    void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
                spdlog::memory_buf_t& line) override {
      fmt::format_to(std::back_inserter(line), "{:.6f}", to_seconds(clock_.now().time_since_epoch()));
    }
    std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<TimeFlag>(clock_); }

   private:
    const Clock& clock_;
  };
};

}  // namespace floe::sim

#include "leader/operation_scheduler.h"

#include <algorithm>

namespace floe {

OperationScheduler::Operation::Operation(OperationScheduler& scheduler, OperationPriority priority)
    : scheduler_(scheduler), scheduler_lifetime_(scheduler.get_lifetime()), priority_(priority) {
  scheduler_.operations_.push_back(this);
  scheduler_.dispatch();
}

OperationScheduler::Operation::~Operation() {
  if (scheduler_lifetime_.expired()) {
    return;
  }
  std::erase(scheduler_.operations_, this);
  if (has_turn()) {
    scheduler_.on_turn_end_();
  }
  scheduler_.dispatch();
}

void OperationScheduler::Operation::set_priority(OperationPriority priority) {
  priority_ = priority;
  scheduler_.dispatch();
}

Future<> OperationScheduler::Operation::wait_for_preemption() {
  Future<> preemption = preempted_.wait();
  scheduler_.dispatch();
  return preemption;
}

OperationScheduler::~OperationScheduler() {
  for (Operation* operation : operations_) {
    operation->turn_ = {};
    operation->preempted_ = {};
  }
}

void OperationScheduler::dispatch() {
  if (operations_.empty()) {
    return;
  }
  Operation& most_urgent = **std::ranges::max_element(operations_, {}, &Operation::priority_);
  if (std::ranges::none_of(operations_, &Operation::has_turn)) {
    most_urgent.turn_.set(Ok{});
  }
  for (Operation* operation : operations_) {
    if (operation->priority_ < most_urgent.priority_) {
      operation->preempted_.notify_all();
    }
  }
}

}  // namespace floe

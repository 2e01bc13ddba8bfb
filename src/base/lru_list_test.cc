#include "base/lru_list.h"

#include <gtest/gtest.h>

#include <list>
#include <random>

namespace floe {
namespace {

TEST(LruListTest, MatchesAPlainListUnderRandomOperations) {
  LruList<int> list;
  std::list<int> model;
  std::mt19937 random(1);
  for (int step = 0; step < 10'000; ++step) {
    const int key = static_cast<int>(random() % 5);
    if (const auto operation = random() % 4; operation == 0) {
      list.touch(key);
      model.remove(key);
      model.push_back(key);
    } else if (operation > 1) {
      list.erase(key);
      model.remove(key);
    } else {
      list.insert_as_oldest(key);
      if (std::ranges::count(model, key) == 0) {
        model.push_front(key);
      }
    }
    ASSERT_EQ(list.size(), model.size());
    ASSERT_TRUE(model.empty() || list.get_oldest() == model.front());
  }
}

}  // namespace
}  // namespace floe

#include "trace/collector/statements/book.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <future>

#include "base/core/testing.h"

namespace stitch::statements {
namespace {

TEST(Book, DoesNotWaitForADiskThatHangs) {
  const ScratchFolder folder;
  // Opening it hangs until it has a reader.
  const std::filesystem::path file = folder.path() / kBookName;
  ASSERT_EQ(mkfifo(file.c_str(), 0600), 0);
  Book book;
  book.KeepIn(folder.path());
  const auto added = std::async(std::launch::async, [&] { book.Add(1, "SELECT ?"); });
  EXPECT_EQ(added.wait_for(std::chrono::seconds(20)), std::future_status::ready);
  std::string line;
  std::getline(std::ifstream(file), line);
  EXPECT_EQ(line, "0000000000000001 SELECT ?");
}

}  // namespace
}  // namespace stitch::statements

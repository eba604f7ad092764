// Tells a stitcher's own files from others that somebody keeps in its folder, and that must stay.
#pragma once

#include <string>

namespace stitch {

inline constexpr const char* kHistoryFile = "history";
inline constexpr const char* kHistoryDraft = "history.new";

bool IsResultFile(const std::string& name);
// A segment of a record log: live, retired or a draft.
bool IsLogFile(const std::string& name);
// Of the file that has its time of birth in its name.
bool IsBirthMark(const std::string& name);

}  // namespace stitch

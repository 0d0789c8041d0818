# Prints the failed tests of a Maven run, which Maven itself prints long before the end of its output.

# print_failed_tests START_FILE reads the reports below the working directory that are newer than START_FILE.
print_failed_tests() {
  find . -name .build -prune -o -name node_modules -prune -o -path '*/surefire-reports/*.txt' -newer "$1" -print0 |
    sort --zero-terminated |
    xargs --null --no-run-if-empty awk '
      function print_message(  line_index) {
        for (line_index = 1; line_index <= line_count; line_index++) {
          if (line_index <= 8 || line_index > line_count - 16) print substr(lines[line_index], 1, 400)
          else if (line_index == 9) print "..."
        }
        line_count = 0
      }
      FNR == 1 { print_message(); is_in_message = 0 }
      /<<< (FAILURE|ERROR)!$/ {
        print_message()
        is_in_message = 1
        names = names "\nFAILED " $0
        print "\nFAILED " $0
        next
      }
      is_in_message && NF && (!/^\t+(at |\.\.\.)/ || /^\tat io\.viewstamp\..*Test\.java/) { lines[++line_count] = $0 }
      END { print_message(); print names }'
}
